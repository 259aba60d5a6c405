#include "account.h"

#include <cmath>
#include <set>

#include "answers.h"
#include "crypto.h"
#include "file.h"
#include "seen.h"

namespace layerfold {
namespace {

constexpr size_t ORDERS = 8192;
constexpr double SCORE_BOUND = 0x1p16 + 1, SAMPLER_DELTA = 1e-3, ROUNDING = 1e-9;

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
    double rows = 0;  // Those of one place may share their noise.
    for (uint64_t place : places) rows += places.count(place);
    double scores = rows * std::pow(plan.score_grain * SCORE_BOUND, 2);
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

/// Of the masked turns, but for those of the models in `left_out`.
double rho_of_turns(const Json& turns, const Json& left_out) {
    std::map<Json, std::multiset<uint64_t>> places;
    for (const Json& turn : turns)
        if (!left_out.contains(turn.at(2).get<std::string>())) places[turn.at(1)].insert(serial(turn.at(0)));
    double rho = 0;
    for (const auto& [schedule, own] : places) rho += rho_of(Terms::Schedule::of(schedule), own);
    return rho;
}

/// Of bodies alike in this, only one opens on each layer. Any others can all be opened.
std::string body_key(const Invited& invited, const Terms& terms) {
    Seat seat = seat_of(invited.ticket).value();
    std::string key = to_hex(terms.digest) + " " + seat.maker + "/" + seat.phone;
    for (size_t layer : invited.private_layers) key += " " + std::to_string(layer);
    return key;
}

}  // namespace

void Account::require_a_turn(const Invited& invited, const std::optional<Terms>& terms, bool takes_it) const {
    if (!most) return;
    auto file = File::if_there(path);
    std::string text = file ? file->read(file->size_bytes(), 0) : R"({"turns": {}, "budgets": {}})";
    std::string model = name_of(invited.base.model);
    double rho = 0;
    read_json(text, "the phone's saved turns", LF_NOT_PRIVATE, [&](Json saved) {
        Json &turns = saved.at("turns"), &budgets = saved.at("budgets");
        if (terms) {
            const Terms::Budget& budget = terms->budget.value();
            turns[body_key(invited, *terms)] = {budget.place, budget.schedule.json(), model};
        }
        if (!terms || budgets.contains(model)) budgets[model] = rho_of(invited.budget.value());
        for (const Json& whole : budgets) rho += whole.get<double>() * (1 - ROUNDING);
        rho = std::max(rho + rho_of_turns(turns, budgets), rho_of_turns(turns, Json::object()));
        text = text_of(saved);
    });
    require(rho <= rho_of(*most), LF_NOT_PRIVATE,
            "by this phone's own count over all models, the round would take it past the app's epsilon");
    if (takes_it) File::replace(path, [&](File& saved) { saved.write(text.data(), text.size(), 0); });
}

}  // namespace layerfold
