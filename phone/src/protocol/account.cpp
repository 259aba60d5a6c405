#include "account.h"

#include <cmath>
#include <set>

#include "crypto.h"
#include "file.h"

namespace layerfold {
namespace {

constexpr size_t ORDERS = 8192;
constexpr double SCORE_BOUND = 0x1p16 + 1, SAMPLER_DELTA = 1e-3;

double rho_of(const Terms::Schedule& plan, const std::multiset<uint64_t>& places) {
    double squares = 0, shift = 0, turns = places.size();
    for (auto place = places.begin(); place != places.end();) {
        double from = *place++, until = place == places.end() ? plan.rounds : *place;
        double fade = std::pow(plan.decay, std::max(0.0, until - from));
        shift += 1;
        squares += shift * shift * (1 - fade * fade) / (1 - plan.decay * plan.decay);
        shift *= fade;
    }
    double floors = std::sqrt(turns * plan.values * plan.rounds) / (1 - plan.decay);
    double scores = turns * std::pow(plan.score_grain * SCORE_BOUND, 2);
    return (std::pow(plan.length * std::sqrt(squares) + floors, 2) + scores) / 0x1p64;
}

/// As `rho_of` in layerfold/privacy/accounting.py.
double rho_of(const Invited::Budget& budget) {
    double best = 0, log_delta = std::log(budget.delta * (1 - SAMPLER_DELTA));
    for (size_t i = 0; i < ORDERS; i++) {
        double order = 1 + 0.05 * std::pow(400'000, i / (ORDERS - 1.0));
        double conversion = std::log1p(-1 / order) - (log_delta + std::log(order)) / (order - 1);
        best = std::max(best, (budget.epsilon - conversion) / order);
    }
    return best;
}

}  // namespace

void Account::require_a_turn(const Terms& terms, bool takes_it) const {
    if (!most) return;
    auto file = File::if_there(path);
    std::string text = file ? file->read(file->size_bytes(), 0) : "{}";
    double rho = 0;
    read_json(text, "the phone's saved turns", LF_NOT_PRIVATE, [&](Json turns) {
        const Terms::Budget& budget = terms.budget.value();
        turns[to_hex(terms.digest)] = {budget.place, budget.schedule.json()};
        std::map<Json, std::multiset<uint64_t>> places;
        for (const Json& turn : turns) places[turn.at(1)].insert(serial(turn.at(0)));
        for (const auto& [schedule, own] : places) rho += rho_of(Terms::Schedule::of(schedule), own);
        text = text_of(turns);
    });
    require(rho <= rho_of(*most), LF_NOT_PRIVATE,
            "by this phone's own count, the round would take it past the app's epsilon");
    if (takes_it) File::replace(path, [&](File& saved) { saved.write(text.data(), text.size(), 0); });
}

}  // namespace layerfold
