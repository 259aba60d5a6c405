#include "weights.h"

#include "floats.h"

namespace layerfold {
namespace {

constexpr size_t GROUP = INT6_VALUES, PIECE_GROUPS = 256, PIECE = PIECE_GROUPS * GROUP;
constexpr float DIVERGED = 1e30f, FAINTEST = 1e-33f;

struct Group {
    float unit;
    int16_t codes[GROUP];
};

VECTORISED void add_groups(float* __restrict out, const Group* __restrict groups, size_t count) {
    for (; count >= GROUP; count -= GROUP, out += GROUP, groups++)
        for (size_t i = 0; i < GROUP; i++) out[i] += groups->unit * groups->codes[i];
    for (size_t i = 0; i < count; i++) out[i] += groups->unit * groups->codes[i];
}

/// False if a value is not finite, or nearly so.
VECTORISED bool move_groups(Group* __restrict groups, const float* __restrict change, float factor,
                            size_t count) {
    constexpr float ROUNDER = 0x1.8p23f;
    for (; count; count--, groups++, change += GROUP) {
        float values[GROUP];
        int32_t largest_bits = 0;
#pragma GCC unroll 1
        for (size_t i = 0; i < GROUP; i++) {
            values[i] = groups->unit * groups->codes[i] + factor * change[i];
            largest_bits = std::max(largest_bits, bits_of(values[i]) & MAGNITUDE);
        }
        float largest = float_of(largest_bits), inverse = largest > FAINTEST ? INT16_MAX / largest : 0;
        if (!(largest < DIVERGED)) return false;
        groups->unit = largest / INT16_MAX;
        for (size_t i = 0; i < GROUP; i++) groups->codes[i] = int16_t(bits_of(values[i] * inverse + ROUNDER));
    }
    return true;
}

}  // namespace

size_t Weights::delta_bytes(const std::vector<const Tensor*>& layer) {
    size_t groups = 0;
    for (const Tensor* tensor : layer) groups += pieces_of(tensor->size(), GROUP);
    require(groups <= MOST_VALUES / GROUP, LF_UNUSABLE, "a layer is too large for a phone");
    return groups * sizeof(Group);
}

void Weights::read(const Tensor& tensor, float* out, size_t start, size_t count) const {
    cancellation_.check();
    if (!tensor.layer || !deltas_.count(*tensor.layer)) return tensor.stored.read(out, start, count);
    for (size_t done = 0; done < count; done += PIECE) {  // Each piece is still in the cache for its delta.
        size_t now = std::min(PIECE, count - done);
        tensor.stored.read(out + done, start + done, now);
        add_delta(tensor, out + done, start + done, now);
    }
}

void Weights::read_delta(const Tensor& tensor, float* out, size_t start, size_t count) const {
    cancellation_.check();
    std::fill_n(out, count, 0.0f);
    for (size_t done = 0; done < count && deltas_.count(*tensor.layer); done += PIECE)
        add_delta(tensor, out + done, start + done, std::min(PIECE, count - done));
}

void Weights::add_delta(const Tensor& tensor, float* out, size_t start, size_t count) const {
    const Delta& delta = deltas_.at(*tensor.layer);
    const Place& place = delta.places.at(&tensor);
    if (!place.written_groups) return;
    size_t offset = (place.first_group + start / GROUP) * sizeof(Group);
    if (delta.memory) return add_groups(out, reinterpret_cast<const Group*>(&delta.memory[offset]), count);
    Group piece[PIECE_GROUPS];
    delta.file->read(piece, pieces_of(count, GROUP) * sizeof(Group), offset);
    add_groups(out, piece, count);
}

void Weights::move(const Tensor& tensor, const float* change, float factor, size_t start, size_t count) {
    cancellation_.check();
    Delta& delta = delta_of(*tensor.layer);
    Place& place = delta.places.at(&tensor);
    for (size_t done = 0; done < count; done += PIECE) {
        size_t now = std::min(PIECE, count - done), first = (start + done) / GROUP, whole = now / GROUP;
        size_t offset = (place.first_group + first) * sizeof(Group),
               size_bytes = pieces_of(now, GROUP) * sizeof(Group);
        Group piece[PIECE_GROUPS];
        Group* groups = delta.memory ? reinterpret_cast<Group*>(&delta.memory[offset]) : piece;
        if (first >= place.written_groups) {
            memset(groups, 0, size_bytes);
            place.written_groups = first + pieces_of(now, GROUP);
        } else if (delta.file) {
            delta.file->read(groups, size_bytes, offset);
        }
        float last[GROUP] = {};
        std::copy(change + done + whole * GROUP, change + done + now, last);
        if (!move_groups(groups, change + done, factor, whole) ||
            !move_groups(groups + whole, last, factor, now % GROUP > 0))
            throw Failure(LF_DIVERGED, "the change to " + tensor.name + " is not finite");
        if (delta.file) delta.file->write(groups, size_bytes, offset);
    }
}

Weights::Delta& Weights::delta_of(size_t layer) {
    if (deltas_.count(layer)) return deltas_.at(layer);
    Delta delta;
    size_t groups = 0, size_bytes = delta_bytes(model_.layers()[layer]);
    for (const Tensor* tensor : model_.layers()[layer]) {
        delta.places[tensor] = {groups};
        groups += pieces_of(tensor->size(), GROUP);
    }
    if (size_bytes <= room_bytes_) {
        delta.memory.reset(new char[size_bytes]);
        room_bytes_ -= size_bytes;
    } else {
        delta.file = File::scratch(path_);
    }
    return deltas_[layer] = std::move(delta);
}

void Weights::reset(size_t layer) {
    auto found = deltas_.find(layer);
    if (found == deltas_.end()) return;
    if (found->second.memory) room_bytes_ += delta_bytes(model_.layers()[layer]);
    deltas_.erase(found);
}

}  // namespace layerfold
