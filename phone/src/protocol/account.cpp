#include "account.h"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <set>

#include "answers.h"
#include "crypto.h"
#include "hashed_file.h"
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

/// Only a namesake on the same cluster carries a model's account on. Release 0.5.0 noted no cluster.
std::string placed(const Account& account, const std::string& name) {
    return name.find('/') == name.npos ? account.cluster + "/" + name : name;
}

/// The masked turns, and the whole budgets, each under its model's cluster and id.
struct Spent {
    Json turns = Json::object(), budgets = Json::object();

    explicit Spent(const Account& account) {
        read_hashed(account.path, "the phone's saved turns", LF_NOT_PRIVATE, [&](const Json& saved) {
            turns = saved.at("turns").get<Json::object_t>();
            for (Json& turn : turns) turn.at(2) = placed(account, turn.at(2).get<std::string>());
            for (const auto& [name, rho] : saved.at("budgets").get<std::map<std::string, double>>())
                budgets[placed(account, name)] = rho;
            rho_of_turns(turns, Json::object());  // It throws if one is malformed.
        });
    }

    Json json() const { return {{"turns", turns}, {"budgets", budgets}}; }

    std::set<std::string> models() const {
        std::set<std::string> keys;
        for (const Json& turn : turns) keys.insert(turn.at(2).get<std::string>());
        for (const auto& each : budgets.items()) keys.insert(each.key());
        return keys;
    }

    void move(const std::string& from, const std::string& to) {
        if (from == to) return;
        for (Json& turn : turns)
            if (turn.at(2) == from) turn.at(2) = to;
        if (!budgets.contains(from)) return;
        double rho = std::max(budgets.value(to, 0.0), budgets.value(from, 0.0));
        budgets.erase(from), budgets[to] = rho;
    }
};

std::string key_of(const Account& account, const Invited& invited) {
    const std::string& id = invited.base.model;
    return placed(account, id.empty() ? name_of(id) : id);
}

}  // namespace

std::string body_key(const Invited& invited, const Terms& terms) {
    Seat seat = seat_of(invited.ticket).value();
    std::string key = to_hex(terms.digest) + " " + seat.maker + "/" + seat.phone;
    for (size_t layer : invited.private_layers) key += " " + std::to_string(layer);
    return key;
}

bool Account::exists() const {
    std::error_code unknown;
    return std::filesystem::exists(path, unknown);
}

void Account::recall(const Invited& invited, const IsDeleted& is_deleted) const {
    if (!most || !invited.budget) return;
    Invited::Budgets counted_in;
    std::string rest = token.substr(token.find('.') + 1);
    if (rest != token)  // No server takes any other.
        read_json(from_base64(rest.substr(0, rest.find('.'))), "the token's claims", LF_NOT_PRIVATE,
                  [&](const Json& claims) { counted_in = Invited::counted_in_of(claims); });
    counted_in.insert(invited.counted_in.begin(), invited.counted_in.end());  // The maker's word stands.
    Spent spent(*this);
    const Json saved = spent.json();
    std::string model = key_of(*this, invited);
    std::set<std::string> names;
    for (const std::string& key : spent.models()) {
        names.insert(name_of(key));
        bool is_namesake = key != model && name_of(key) == name_of(model);
        if (is_namesake && (scope_of(key).empty() || is_deleted(scope_of(key)))) spent.move(key, model);
    }
    for (const auto& [name, budget] : counted_in)
        if (!names.count(placed(*this, name))) spent.budgets[placed(*this, name)] = rho_of(budget);
    if (spent.json() != saved) write_hashed(path, spent.json());
}

void Account::require_a_turn(const Invited& invited, const std::optional<Terms>& terms, bool takes_it) const {
    if (!most) return;
    std::string model = key_of(*this, invited);
    Spent spent(*this);
    // A note with no scope is from a token, a server or an earlier release, and stands for its name.
    spent.move(name_of(model), model);
    const Json saved = spent.json();
    auto& [turns, budgets] = spent;
    if (terms) {
        const Terms::Budget& budget = terms->budget.value();
        turns[body_key(invited, *terms)] = {budget.place, budget.schedule.json(), model};
    }
    if (!terms || budgets.contains(model)) budgets[model] = rho_of(invited.budget.value());
    double rho = 0;
    for (const Json& whole : budgets) rho += whole.get<double>() * (1 - ROUNDING);
    rho = std::max(rho + rho_of_turns(turns, budgets), rho_of_turns(turns, Json::object()));
    require(rho <= rho_of(*most), LF_NOT_PRIVATE,
            "by this phone's own count over all models, the round would take it past the app's epsilon");
    if (takes_it && spent.json() != saved) write_hashed(path, spent.json());
}

}  // namespace layerfold
