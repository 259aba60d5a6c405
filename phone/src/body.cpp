#include "body.h"

#include <cmath>

#include "floats.h"

namespace layerfold {
namespace {

constexpr size_t FEWEST_PACKED = 1024, FEWEST_FACTORED_ROWS = 64, PIECE = 1 << 15;
constexpr float LARGEST = 0x1p110f;

/// How one tensor goes into the body.
struct Entry {
    const Tensor& tensor;
    float scale;
    Wire wire;
    size_t columns;

    Entry(const Tensor& tensor, double scale, Wire asked)
        : tensor(tensor), scale(scale), wire(asked), columns(tensor.shape.empty() ? 1 : tensor.shape.back()) {
        if (wire != Wire::int4 && wire != Wire::factored) return;
        if (tensor.size() < FEWEST_PACKED ||
            tensor.size() == *std::max_element(tensor.shape.begin(), tensor.shape.end()))
            wire = Wire::bfloat16;
        else if (tensor.size() / columns < FEWEST_FACTORED_ROWS)
            wire = Wire::int4;
    }

    uint64_t bytes_of(uint64_t values) const {
        return wire == Wire::float32    ? 4 * values
               : wire == Wire::bfloat16 ? 2 * values
                                        : pieces_of(values, INT4_VALUES) * INT4_BYTES;
    }
    uint64_t size_bytes() const {
        return bytes_of(tensor.size()) + (wire == Wire::factored ? 2 * columns : 0);
    }

    nlohmann::ordered_json described(uint64_t offset) const {
        std::vector<uint64_t> shape(tensor.shape.begin(), tensor.shape.end());
        if (wire == Wire::int4) shape = {pieces_of(tensor.size(), INT4_VALUES), INT4_BYTES};
        if (wire == Wire::factored) shape = {size_bytes()};
        const char* type = wire == Wire::float32 ? "F32" : wire == Wire::bfloat16 ? "BF16" : "U8";
        return {{"dtype", type}, {"shape", shape}, {"data_offsets", {offset, offset + size_bytes()}}};
    }
};

/// False if a value is not finite, or nearly so.
VECTORISED bool scale_values(float* values, size_t count, float scale) {
    int32_t largest_bits = 0;
    for (size_t i = 0; i < count; i++)
        largest_bits = std::max(largest_bits, bits_of(values[i] *= scale) & MAGNITUDE);
    return float_of(largest_bits) < LARGEST;
}

VECTORISED void add_squares(double* sums, const float* values, size_t count) {
    for (size_t i = 0; i < count; i++) sums[i] += double(values[i]) * values[i];
}

VECTORISED void divide(float* values, const float* divisors, size_t count) {
    for (size_t i = 0; i < count; i++) values[i] /= divisors[i];
}

/// Visits the scaled delta in pieces, each with the number of its first value.
template <class Visit>
void in_pieces(const Entry& entry, const Weights& weights, Visit visit) {
    Floats piece(PIECE);
    for (size_t start = 0; start < entry.tensor.size(); start += PIECE) {
        size_t count = std::min(PIECE, entry.tensor.size() - start);
        weights.read_delta(entry.tensor, piece.data(), start, count);
        if (!scale_values(piece.data(), count, entry.scale))
            throw Failure(LF_DIVERGED, "the change to " + entry.tensor.name + " is not finite");
        visit(piece.data(), start, count);
    }
}

/// Visits the parts of a piece that lie in one row: where each is in the piece, its first column, and its
/// length.
template <class Visit>
void in_rows(size_t start, size_t count, size_t columns, Visit visit) {
    for (size_t done = 0, length; done < count; done += length) {
        size_t column = (start + done) % columns;
        visit(done, column, length = std::min(columns - column, count - done));
    }
}

/// Each column's root mean square.
std::vector<uint16_t> factors_of(const Entry& entry, const Weights& weights) {
    std::vector<double> sums(entry.columns);
    in_pieces(entry, weights, [&](const float* values, size_t start, size_t count) {
        in_rows(start, count, entry.columns, [&](size_t at, size_t column, size_t length) {
            add_squares(&sums[column], values + at, length);
        });
    });
    std::vector<uint16_t> factors;
    for (double sum : sums)
        factors.push_back(to_bfloat16(std::sqrt(sum / (entry.tensor.size() / entry.columns))));
    return factors;
}

void write_tensor(File& file, uint64_t offset, const Entry& entry, const Weights& weights) {
    std::vector<uint16_t> factors, encoded(PIECE);
    std::vector<float> divisors;
    if (entry.wire == Wire::factored) factors = factors_of(entry, weights);
    for (uint32_t factor : factors) divisors.push_back(factor ? float_of(factor << 16) : 1);
    in_pieces(entry, weights, [&](float* values, size_t start, size_t count) {
        if (entry.wire == Wire::factored)
            in_rows(start, count, entry.columns, [&](size_t at, size_t column, size_t length) {
                divide(values + at, &divisors[column], length);
            });
        if (entry.wire == Wire::bfloat16)
            for (size_t i = 0; i < count; i++) encoded[i] = to_bfloat16(values[i]);
        else if (entry.wire != Wire::float32 &&
                 !lf_pack4(reinterpret_cast<uint8_t*>(encoded.data()), values, count))
            throw Failure(LF_DIVERGED, "the change to " + entry.tensor.name + " cannot be packed");
        file.write(entry.wire == Wire::float32 ? static_cast<void*>(values) : encoded.data(),
                   entry.bytes_of(count), offset + entry.bytes_of(start));
    });
    file.write(factors.data(), 2 * factors.size(), offset + entry.bytes_of(entry.tensor.size()));
}

}  // namespace

void write_body(File& file, const Model& model, const Weights& weights, const Scales& scales, Wire wire,
                const Metadata& metadata) {
    // In the Python client's order, which servers read faster.
    nlohmann::ordered_json header = {{"__metadata__", metadata}};
    std::vector<Entry> entries;
    uint64_t offset = 0;
    for (auto [layer, scale] : scales) {
        for (const Tensor* tensor : model.layers()[layer]) {
            header[tensor->name] = entries.emplace_back(*tensor, scale, wire).described(offset);
            offset += entries.back().size_bytes();
        }
    }
    std::string text = header.dump();
    text.resize(round_up(text.size(), 8), ' ');
    uint64_t header_bytes = text.size();
    file.write(&header_bytes, 8, 0);
    file.write(text.data(), text.size(), 8);
    offset = 8 + header_bytes;
    for (const Entry& entry : entries) {
        write_tensor(file, offset, entry, weights);
        offset += entry.size_bytes();
    }
}

}  // namespace layerfold
