#include "masked_body.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cmath>

#include "blake3.h"
#include "crypto.h"
#include "floats.h"

extern "C" {
#include "masks/masks.h"
}

namespace layerfold {
namespace {

constexpr size_t SEED_BYTES = 32, HASH_BYTES = 32, SIGNATURE_BYTES = 64, SEALING_BYTES = 48, ALIGNMENT = 64,
                 LAYER_FIGURES = 3, SCORE_FIGURES = 7, CHECKSUM_BYTES = 8, BLINDS = 10, BLIND_BYTES = 5;
constexpr int32_t SCORES = -1;
constexpr double LOSS_CENTRE = 6, LOSS_REACH = 6;

/// A packed key, if its slot is a layer, and then figures.
using Row = std::vector<uint64_t>;
using SlotRows = std::map<int32_t, Row>;

const uint8_t* in(const std::string& bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }
uint64_t element(int64_t number) { return number + (number < 0) * LF_FIELD; }

template <class T>
std::string bytes_of(const T* values, size_t count) {
    return {reinterpret_cast<const char*>(values), count * sizeof(T)};
}

template <class... T>
std::string packed(T... values) {
    return (bytes_of(&values, 1) + ...);
}

/// The loss, top-1 and top-3, or nothing. Whole words have a loss of 0.
std::vector<double> score_in(const Metadata& metadata, const std::string& key) {
    if (!metadata.count(key) || metadata.at(key)[0] == '-') return {};
    std::vector<double> score;
    const std::string& text = metadata.at(key);
    for (size_t at = 0; at < text.size(); at += 10)
        score.push_back(1e-6 * std::stol(text.substr(at, 9).erase(2, 1)));
    score.insert(score.begin(), 3 - score.size(), 0);
    return score;
}

/// One row, whose slot has a bit for each part: tokens and words, and then those of the comparison.
SlotRows score_rows(const Metadata& metadata, const std::vector<VersionRef>& compared) {
    Row row;
    int32_t parts = 0, next = 1;
    auto add = [&](const std::vector<double>& score, const std::vector<double>& less) {
        int32_t part = std::exchange(next, 2 * next);
        if (score.empty() || less.empty()) return;
        Row figures(SCORE_FIGURES, 1);
        for (size_t i = 0; i < 3; i++) {
            int64_t value = std::llrint((score[i] - less[i]) * 0x1p14);
            figures[1 + i] = element(value), figures[4 + i] = value * value;
        }
        parts |= part, row.insert(row.end(), figures.begin(), figures.end());
    };
    for (const char* kind : {"score", "words"}) add(score_in(metadata, kind), {0, 0, 0});
    for (std::string kind : {"score.", "words."}) {
        auto of = [&](const VersionRef& ref) { return score_in(metadata, kind + std::to_string(ref.version)); };
        if (!compared.empty()) add(of(compared.front()), of(compared.back()));
    }
    return parts ? SlotRows{{-parts, row}} : SlotRows();
}

/// Under a budget: the row of layerfold/privacy/noised_scores.py.
SlotRows noised_score_rows(const Metadata& metadata, const Terms& terms,
                           const std::vector<VersionRef>& compared) {
    if (!terms.budget->schedule.score_grain) return {};
    constexpr size_t PART = 8, SCORES_WITH_WORDS = 5;
    constexpr double SHARES[PART] = {0.16, 0.56, 0.04, 0.04, 0.04, 0.04, 0.12, 0.08};
    auto scores_of = [&](const std::string& suffix) {
        auto scores = score_in(metadata, "score" + suffix), words = score_in(metadata, "words" + suffix);
        if (!scores.empty() && !words.empty()) scores.insert(scores.end(), words.begin() + 1, words.end());
        return scores;
    };
    Row row;
    double unit = 0x1p16 / std::sqrt(terms.compared.empty() ? 1 : 2);
    auto add = [&](const std::vector<double>& scores, const std::vector<double>& centres, double loss_reach,
                   double reach) {
        size_t known = std::min(scores.size(), centres.size());
        double part[PART] = {double(known > 0)};
        for (size_t i = 0; i < known; i++)
            part[1 + i] = std::clamp((scores[i] - centres[i]) / (i ? reach : loss_reach), -1.0, 1.0);
        part[6] = part[1] * part[1], part[7] = known && known < SCORES_WITH_WORDS;
        for (size_t i = 0; i < PART; i++) row.push_back(element(unit * part[i] * std::sqrt(SHARES[i])));
    };
    add(scores_of(""), {LOSS_CENTRE, 0.5, 0.5, 0.5, 0.5}, LOSS_REACH, 0.5);
    auto of = [&](const VersionRef& ref) { return scores_of("." + std::to_string(ref.version)); };
    if (!compared.empty()) add(of(compared.front()), of(compared.back()), 0.5, 0.25);
    row.resize(terms.compared.empty() ? PART : 2 * PART);
    return {{SCORES, row}};
}

/// As many of a key's values go in each word as leave room for the sum of a whole bucket's.
int key_width(const Terms& terms) {
    constexpr double KEY_ROOM = 7 * 4.5;
    int bits = std::ilogb(2 * KEY_ROOM * std::sqrt(terms.most_phones)) + 1;
    return 60 / (60 / std::max(10, bits));
}

class Masker {
  public:
    Masker(const Model& model, const Weights& weights, const Terms& terms, size_t layers)
        : model_(model), weights_(weights), terms_(terms), layers_(layers) {}

    /// Zeros would count as a bucket's cover, and hide nobody. Under a budget, their absence would tell.
    bool is_sent(size_t layer) const {
        if (terms_.budget) return true;
        Floats values = delta_of(layer);
        return lf_squares(values.data(), values.size()) > 0;
    }

    /// Writes the layer's codes at `offset`, moves that on, and adds their checksum.
    Row write(File& file, uint64_t& offset, std::string& checksums, size_t layer) const {
        Floats values = delta_of(layer);
        double squares = lf_squares(values.data(), values.size());
        lf_scale(values.data(), lf_shrink(squares, 0), values.size());
        std::string digest = terms_.budget ? std::string(HASH_BYTES, 0) : terms_.digest;
        lf_rotate(values.data(), in(derived("signs", digest, layer, values.size() / 4)), values.size());
        Row row = mask(file, offset, checksums, layer, values);
        Row figures{1, element(lf_log_norm(squares)), element(lf_clipped_norm(squares, terms_.layers[layer].clip))};
        if (terms_.budget) figures = Row(LAYER_FIGURES);
        row.insert(row.end(), figures.begin(), figures.end());
        return row;
    }

  private:
    static std::string derived(const std::string& purpose, const std::string& digest, uint32_t layer,
                               size_t size_bytes) {
        return blake3_derived("layerfold masks 1 " + purpose, digest + packed(layer), size_bytes);
    }

    /// The rotation mixes a whole layer, so it cannot go in pieces.
    Floats delta_of(size_t layer) const {
        uint64_t count = 0, done = 0;
        for (const Tensor* tensor : model_.layers()[layer]) count += tensor->size();
        require(count == terms_.layers[layer].values && count && count <= MOST_VALUES, LF_NOT_MASKED,
                "the terms are for another model");
        Floats values = Floats::zeros(round_up(count, LF_MIXED));
        for (const Tensor* tensor : model_.layers()[layer])
            weights_.read_delta(*tensor, values.data() + std::exchange(done, done + tensor->size()), 0,
                                tensor->size());
        bool is_finite = true;
        for (size_t i = 0; i < count; i++) is_finite &= std::abs(values[i]) < 0x1p60f;
        if (terms_.budget && !is_finite) std::fill_n(values.data(), count, 0);
        require(is_finite || terms_.budget, LF_DIVERGED,
                "the change to layer " + std::to_string(layer) + " is not finite");
        return values;
    }

    /// In parts of the modulus.
    double step() const { return std::ldexp(double(LF_MODULUS), -int(terms_.bits)); }

    /// A delta's length, in those too. Under a budget, as in layerfold/masks/noise.py.
    double factor_of(const Terms::Layer& own, size_t values) const {
        if (!terms_.budget) return terms_.usual_steps() * std::sqrt(values) * step();
        double most = terms_.budget->schedule.length / own.grain / std::sqrt(layers_);
        return std::max(most * (1 - 0x1p-16) - std::sqrt(values) / 2, 0x1p-19);
    }

    /// Gives the fresh key, packed.
    Row mask(File& file, uint64_t& offset, std::string& checksums, size_t layer, const Floats& values) const {
        float factor = factor_of(terms_.layers[layer], values.size()),
              limit = terms_.budget ? 0x1p30 : terms_.most_steps() * step();
        XXH3_state_t checksum{};
        XXH3_64bits_reset(&checksum);
        Keystream secret(random_bytes(SEED_BYTES)),
            shared(derived("public", terms_.digest, layer, SEED_BYTES));
        auto draws = [](Keystream& stream, size_t count) {
            return stream(std::string(LF_DRAW_BYTES * count, 0));
        };
        std::vector<int32_t> key(LF_DEGREE), plain(LF_TILE), polynomials(LF_TILE);
        std::vector<uint8_t> codes(LF_TILE / 8 * terms_.bits);
        auto ring = std::make_unique<lf_ring>();
        lf_draw_key(key.data(), in(draws(secret, LF_DEGREE)));
        lf_set_key(ring.get(), key.data());
        for (size_t at = 0; at < values.size(); at += LF_TILE) {
            size_t count = std::min<size_t>(LF_TILE, values.size() - at),
                   size_bytes = count / 8 * terms_.bits;
            lf_round(plain.data(), &values[at], factor, limit, count);
            lf_draw_public(polynomials.data(), in(draws(shared, LF_TILE)), LF_TILE);
            lf_mask(ring.get(), codes.data(), plain.data(), polynomials.data(), in(draws(secret, count)),
                    count, terms_.bits);
            file.write(codes.data(), size_bytes, std::exchange(offset, offset + size_bytes));
            XXH3_64bits_update(&checksum, codes.data(), size_bytes);
        }
        checksums += packed(XXH3_64bits_digest(&checksum));
        Row row(lf_key_words(key_width(terms_)));
        lf_pack_key(row.data(), key.data(), key_width(terms_));
        return row;
    }

    const Model& model_;
    const Weights& weights_;
    const Terms& terms_;
    size_t layers_;
};

/// Without a budget, a layer's norms are one, and a report's squares are apart from its other figures.
size_t groups_in(int32_t slot, const Terms& terms) { return (slot < 0) + !terms.budget; }

/// Adds blinds to each row, and gives the commitments of layerfold/masks/commitments.py.
std::string commit(SlotRows& rows, const Terms& terms) {
    std::string commitments;
    std::vector<uint8_t> bases;
    for (auto& [slot, row] : rows) {
        std::vector<Row> groups(groups_in(slot, terms), Row(BLINDS));
        for (size_t at = slot < 0 ? 0 : row.size() - LAYER_FIGURES; at < row.size() && !groups.empty(); at++)
            (at % SCORE_FIGURES > SCORE_FIGURES / 2 ? groups.back() : groups.front()).push_back(row[at]);
        for (Row& group : groups) {
            for (size_t at = 0; at < BLINDS; at++) memcpy(&group[at], random_bytes(BLIND_BYTES).data(), BLIND_BYTES);
            row.insert(row.end(), group.begin(), group.begin() + BLINDS);
            if (bases.size() < LF_POINT_BYTES * group.size())
                bases.resize(LF_POINT_BYTES * group.size()), lf_bases(bases.data(), group.size());
            uint8_t point[LF_POINT_BYTES];
            lf_commit(point, group.data(), bases.data(), group.size());
            commitments += bytes_of(point, LF_POINT_BYTES);
        }
    }
    return commitments;
}

/// What each holder gets. All but one of the shares that it takes are random anyway, so those are only seeds.
std::vector<std::string> shares_of(const SlotRows& rows, const std::string& context, size_t holders) {
    std::vector<std::string> shares(holders);
    std::string known;
    for (const auto& [slot, row] : rows) known += bytes_of(row.data(), row.size());
    Row share(known.size() / 8);
    std::vector<uint8_t> points{0};
    uint32_t first;
    memcpy(&first, context.data(), sizeof first);
    for (uint64_t step = 0; step < holders / 2; step++) {
        size_t position = (first + step) % holders;
        shares[position] = random_bytes(SEED_BYTES), points.push_back(position + 1);
        uint32_t place = 0;
        for (const auto& [slot, row] : rows)
            known += blake3_keyed(shares[position], packed(place++), 8 * row.size());
    }
    for (size_t position = 0; position < holders; position++) {
        if (!shares[position].empty()) continue;
        lf_interpolate(share.data(), in(known), points.data(), points.size(), share.size(), position + 1);
        shares[position] = bytes_of(share.data(), share.size());
    }
    return shares;
}

std::string start_of(const SlotRows& rows, const Terms& terms, const Sender& sender, uint32_t examples) {
    const std::string& voucher = sender.masking.voucher;
    constexpr uint8_t USES_KIT = 1;
    std::string start =
        "LFM1" + terms.digest + packed(USES_KIT, examples, uint16_t(rows.size()), uint16_t(voucher.size()));
    for (const auto& [slot, row] : rows) start += packed(slot);
    return start + voucher;
}

/// As it will be after `commit`.
size_t envelope_bytes(const std::string& start, const SlotRows& rows, const Terms& terms) {
    size_t words = 0, groups = 0, holders = terms.holders.size(), seeded = holders / 2;
    for (const auto& [slot, row] : rows) words += row.size(), groups += groups_in(slot, terms);
    return start.size() + groups * LF_POINT_BYTES + SIGNATURE_BYTES + holders * (HASH_BYTES + SEALING_BYTES) +
           seeded * SEED_BYTES + (holders - seeded) * 8 * (words + groups * BLINDS);
}

/// The same rows with the longest report that the round allows, so that a body's length tells of no score.
SlotRows with_fullest_report(SlotRows rows, const Terms& terms) {
    if (!terms.pads || terms.budget) return rows;
    size_t parts = terms.compared.empty() ? 2 : 4;
    rows.erase(rows.begin(), rows.lower_bound(0));
    rows[1 - (1 << parts)] = Row(parts * SCORE_FIGURES);
    return rows;
}

std::string envelope_of(const std::string& start, const SlotRows& rows, const Terms& terms,
                        const std::string& key) {
    std::string context = from_hex(blake3_hex(start)), head = start, boxes;
    std::vector<std::string> shares = shares_of(rows, context, terms.holders.size());
    for (size_t position = 0; position < shares.size(); position++) {
        std::string box =
            hpke_seal(from_hex(terms.holders[position].box_key), context + char(position), shares[position]);
        require(!box.empty(), LF_RUNTIME, "libcrypto failed");  // The key was tried with the terms.
        head += from_hex(blake3_hex(box)), boxes += box;
    }
    return head + signature_of(key, head) + boxes;
}

}  // namespace

void write_masked_body(File& file, const Model& model, const Weights& weights, const Scales& scales,
                       const Metadata& metadata, const Terms& terms, const Sender& sender) {
    uint32_t examples = std::stoul(metadata.at("examples"));
    SlotRows rows = terms.budget ? noised_score_rows(metadata, terms, sender.compared)
                                 : score_rows(metadata, sender.compared);
    Masker masker(model, weights, terms, scales.size());
    std::vector<size_t> layers;
    for (const auto& each : scales)
        if (masker.is_sent(each.first)) layers.push_back(each.first);
    require(!layers.empty(), LF_NO_TEXT, "the text changed no layer, and a masked round takes no zeros");
    for (size_t layer : layers) rows[layer].resize(lf_key_words(key_width(terms)) + LAYER_FIGURES);
    std::string start = start_of(rows, terms, sender, examples), checksums;
    SlotRows fullest = with_fullest_report(rows, terms);
    size_t room_bytes = envelope_bytes(start_of(fullest, terms, sender, examples), fullest, terms);
    uint64_t offset = round_up(room_bytes + CHECKSUM_BYTES * layers.size(), ALIGNMENT);
    for (size_t layer : layers) rows[layer] = masker.write(file, offset, checksums, layer);
    start += commit(rows, terms);
    std::string envelope = envelope_of(start, rows, terms, sender.masking.key) + checksums;
    file.write(envelope.data(), envelope.size(), 0);
}

}  // namespace layerfold
