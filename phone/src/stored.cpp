#include "stored.h"

#include "floats.h"

namespace layerfold {
namespace {

using Type = Stored::Type;
constexpr size_t PIECE_BYTES = 1 << 15;

struct Known {
    const char* name;
    Type type;
    size_t value_bytes;
};
constexpr Known TYPES[] = {{"F64", Type::float64, 8},   {"F32", Type::float32, 4}, {"F16", Type::float16, 2},
                           {"BF16", Type::bfloat16, 2}, {"U8", Type::bytes, 1},    {"I8", Type::int8, 1}};

VECTORISED void from_bfloat16(float* out, const uint8_t* data, size_t count) {
    for (size_t i = 0; i < count; i++) out[i] = read_bfloat16(data + 2 * i);
}

VECTORISED void from_float16(float* out, const uint8_t* data, size_t count) {
    for (size_t i = 0; i < count; i++) {
        uint32_t half = data[2 * i] | data[2 * i + 1] << 8, size = half & 0x7fff;
        uint32_t rebiased = (size << 13) + (size < 0x7c00 ? 112 << 23 : 224 << 23);
        out[i] = float_of((size < 0x400 ? bits_of(int(size) * 0x1p-24f) : rebiased) | (half & 0x8000) << 16);
    }
}

void from_int8(float* out, const uint8_t* data, size_t count) {
    for (size_t i = 0; i < count; i++) {
        const uint8_t* group = data + i / INT8_VALUES * INT8_BYTES;
        out[i] = int8_t(group[2 + i % INT8_VALUES]) * read_bfloat16(group);
    }
}

void from_float64(float* out, const uint8_t* data, size_t count) {
    for (size_t i = 0; i < count; i++) {
        double value;
        memcpy(&value, data + 8 * i, 8);
        out[i] = value;
    }
}

}  // namespace

void Stored::read(float* out, size_t start, size_t count) const {
    auto in_groups = [&](size_t values, size_t group_bytes, void (*widen)(float*, const uint8_t*, size_t)) {
        uint8_t piece[PIECE_BYTES];
        for (size_t done = 0, most = PIECE_BYTES / group_bytes * values; done < count; done += most) {
            size_t now = std::min(most, count - done);
            file->read(piece, pieces_of(now, values) * group_bytes,
                       offset + uint64_t(start + done) / values * group_bytes);
            widen(out + done, piece, now);
        }
    };
    switch (type) {
        case Type::float32: return file->read(out, 4 * count, offset + 4 * uint64_t(start));
        case Type::float64: return in_groups(1, 8, from_float64);
        case Type::float16: return in_groups(1, 2, from_float16);
        case Type::bfloat16: return in_groups(1, 2, from_bfloat16);
        case Type::bytes: return in_groups(INT6_VALUES, INT6_BYTES, lf_unpack6);
        case Type::int8: return in_groups(INT8_VALUES, INT8_BYTES, from_int8);
        case Type::other: throw Failure(LF_UNUSABLE, file->name() + " has weights of an unknown type");
    }
}

std::map<std::string, Stored> tensors_in(const std::shared_ptr<File>& file) {
    uint64_t header_bytes = 0, file_bytes = file->size_bytes();
    if (file_bytes >= 8) file->read(&header_bytes, 8, 0);
    require(file_bytes >= 8 && header_bytes <= file_bytes - 8, LF_UNUSABLE,
            file->name() + " is not a safetensors file");
    std::map<std::string, Stored> tensors;
    read_json(file->read(header_bytes, 8), file->name(), LF_UNUSABLE, [&](const Json& header) {
        for (const auto& [name, entry] : header.get_ref<const Json::object_t&>()) {
            if (name == "__metadata__") continue;
            const Json& offsets = entry.at("data_offsets");
            size_t end = whole(offsets.at(1), 0, std::min<uint64_t>(SIZE_MAX, file_bytes - 8 - header_bytes)),
                   start = whole(offsets.at(0), 0, end);
            Stored tensor{file, Type::other, shape_of(entry.at("shape")), 8 + header_bytes + start,
                          end - start};
            for (const Known& known : TYPES) {
                if (entry.at("dtype") != known.name) continue;
                expect(tensor.size_bytes == uint64_t(count_of(tensor.shape)) * known.value_bytes,
                       name + " does not have its shape's bytes");
                tensor.type = known.type;
            }
            tensors.emplace(name, std::move(tensor));
        }
    });
    return tensors;
}

}  // namespace layerfold
