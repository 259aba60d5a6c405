#include "choice.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <functional>

namespace layerfold {
namespace {

constexpr double MOST_IMPORTANCE = 3;

double nth_best(std::vector<double> scores, size_t count) {
    if (count > scores.size()) return -INFINITY;
    std::nth_element(scores.begin(), scores.begin() + (count - 1), scores.end(), std::greater<>());
    return scores[count - 1];
}

}  // namespace

Choice::Choice(std::vector<Candidate> candidates, size_t count, bool is_wary)
    : candidates_(std::move(candidates)), count_(count), is_wary_(is_wary) {
    for (const Candidate& each : candidates_)
        if (each.usual_norm > 0) swing_ = std::log(MOST_IMPORTANCE);
}

void Choice::measured(size_t layer, double norm) {
    for (Candidate& each : candidates_)
        if (each.layer == layer) each.norm = norm;
}

double Choice::worth(const Candidate& each, bool is_plain) const {
    if (each.norm == 0.0) return std::log(DBL_MIN) - each.price;
    if (is_plain || !each.norm || each.usual_norm == 0) return -each.price;
    return std::log(
               std::clamp(std::sqrt(*each.norm / each.usual_norm), 1 / MOST_IMPORTANCE, MOST_IMPORTANCE)) -
           each.price;
}

double Choice::lowest_score(const Candidate& each) const {
    return each.luck + worth(each, false) - (each.norm ? 0 : is_wary_ ? INFINITY : swing_);
}

std::vector<size_t> Choice::worth_measuring() const {
    std::vector<size_t> layers;
    std::vector<double> scores;
    for (const Candidate& each : candidates_) scores.push_back(lowest_score(each));
    double needed = nth_best(scores, count_ + (swing_ > 0));  // The runner-up's score enters the corrections.
    for (const Candidate& each : candidates_)
        if (!each.norm && each.luck + worth(each, false) + swing_ >= needed) layers.push_back(each.layer);
    return layers;
}

std::vector<size_t> Choice::leaders() const {
    std::vector<Candidate> ranked = candidates_;
    std::stable_sort(ranked.begin(), ranked.end(), [&](const Candidate& one, const Candidate& other) {
        return lowest_score(one) > lowest_score(other);
    });
    std::vector<size_t> layers;
    for (size_t i = 0; i < std::min(count_, ranked.size()); i++)
        if (ranked[i].norm) layers.push_back(ranked[i].layer);
    return layers;
}

double Choice::correction(size_t layer) const {
    auto chance = [&](bool is_plain) {
        std::vector<double> others;
        double own = 0;
        for (const Candidate& each : candidates_) {
            if (each.layer == layer)
                own = worth(each, is_plain);
            else
                others.push_back(each.luck + worth(each, is_plain));
        }
        return -std::expm1(-std::exp(own - nth_best(others, count_)));
    };
    double ratio = chance(true) / chance(false);
    return std::isfinite(ratio) ? ratio : 1;
}

}  // namespace layerfold
