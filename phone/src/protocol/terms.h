// Which terms of a masked round a phone accepts. Its twins are layerfold/masks/terms.py and
// client/masking.py.
#pragma once
#include <cmath>

#include "answers.h"

namespace layerfold {

constexpr uint64_t TERMS_FORMAT = 2, LONGEST_TERMS_BYTES = 4 << 20;
constexpr size_t LONGEST_VOUCHER_BYTES = 2048;

/// `lf_masks`, checked.
struct Masking {
    std::map<std::string, std::vector<std::string>> holders;
    std::string key, voucher;
    bool is_required = true;
    size_t least_holders = 0, least_phones = 10;
};

/// As far as they concern one maker's phones.
struct Terms {
    struct Offer {
        std::string holder, box_key, statement;
        uint64_t date_s;
        std::vector<std::string> signatures;
    };
    struct Layer {
        uint64_t values;
        double clip, usual_norm = 0, grain = 1;
    };
    struct Schedule {
        uint64_t first_version, rounds, first_layer, values, length, score_grain;
        double decay;

        static Schedule of(const Json&);
        Json json() const;
    };
    struct Budget {
        double epsilon, delta;
        Schedule schedule;
        uint64_t place;
    };
    std::string digest, cluster, base, kit, compared_precision;
    uint64_t format, round;
    Recipe recipe;
    std::vector<std::string> compared;
    std::vector<Offer> holders;
    size_t bits, least_phones, most_phones, most_layers;
    std::vector<Layer> layers;
    std::optional<Budget> budget;
    bool pads = false;  ///< The servers take a body that is padded to the length of the fullest report.

    /// Without a budget, of each rotated value, as in layerfold/masks/lengths.py.
    double most_steps() const { return std::ldexp(15.0 / 32, bits) / most_phones - 1; }
    double usual_steps() const { return most_steps() / 5; }

    /// This and the next two throw LF_NOT_MASKED. Format 1 serves only to send an update that is already made.
    Terms(const std::string& text, const std::string& maker, bool is_made = false);
    void require_safe(const Masking&, const Invited&, const std::string& own_cluster, double date_s) const;
    /// So that a phone does not train only to be refused.
    void require_own_voucher(const Masking&, const Seat&) const;
    /// With what the terms say of training. By the invitation's own, an operator could silence some phones.
    void bind(Invitation&) const;
};

}  // namespace layerfold
