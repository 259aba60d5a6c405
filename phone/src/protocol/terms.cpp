#include "terms.h"

#include <cfloat>
#include <set>

#include "crypto.h"

namespace layerfold {
namespace {

constexpr size_t MOST_HOLDERS = 15, MOST_IDENTITIES = 4;
constexpr double OLDEST_OFFER_S = 7 * 86'400, PADDED_TO = 4096, LEAST_STEPS = 2, LEAST_RATE = 1e-8;

void insist(bool holds, const std::string& otherwise) { require(holds, LF_NOT_MASKED, otherwise); }

std::string hex32(const Json& value) {
    expect(from_hex(value.get<std::string>()).size() == 32, "expected 64 hex digits");
    return value;
}

Terms::Offer offer_of(const Json& json) {
    Terms::Offer offer{json.at("holder"), hex32(json.at("box_key")), "", serial(json.at("date_s")), {}};
    offer.statement = "layerfold offer 1 " + offer.holder + " " + offer.box_key + " " +
                      hex32(json.at("life")) + " " + std::to_string(offer.date_s);
    for (const Json& each : list(json.at("signatures"), MOST_IDENTITIES)) offer.signatures.push_back(each);
    return offer;
}

Terms::Layer layer_of(const Json& json, const Json& portion) {
    Terms::Layer layer{serial(json.at("values")), real(json.at("clip"), 1e-12, 1e12)};
    if (portion.contains("usual_norm")) layer.usual_norm = real(portion.at("usual_norm"), 0, DBL_MAX);
    if (portion.contains("grain")) layer.grain = real(portion.at("grain"), 1, 0x1p40);
    return layer;
}

Terms::Budget budget_of(const Json& json, const std::vector<Terms::Layer>& layers) {
    auto schedule = Terms::Schedule::of(json.at("schedule"));
    double values = 0;
    for (uint64_t i = schedule.first_layer; i < layers.size(); i++)
        values += std::ceil(layers[i].values / PADDED_TO) * PADDED_TO;
    expect(values == schedule.values, "the budget's schedule is not for these layers");
    return {real(json.at("epsilon"), 0, DBL_MAX), real(json.at("delta"), 0, 1), schedule,
            whole(json.at("place"), 0, schedule.rounds - 1)};
}

bool is_pinned(const Terms::Offer& offer, const Masking& masking) {
    if (!masking.holders.count(offer.holder)) return false;
    for (const std::string& key : masking.holders.at(offer.holder))
        for (const std::string& signature : offer.signatures)
            if (is_signed(key, signature, offer.statement)) return true;
    return false;
}

}  // namespace

Terms::Schedule Terms::Schedule::of(const Json& json) {
    return {serial(json.at("first_version")),
            whole(json.at("rounds"), 1, 100'000),
            serial(json.at("first_layer")),
            serial(json.at("values")),
            serial(json.at("length")),
            serial(json.at("score_grain")),
            whole(json.at("decay"), 0, 1023) / 1024.0};
}

Json Terms::Schedule::json() const {
    return {{"first_version", first_version},
            {"rounds", rounds},
            {"first_layer", first_layer},
            {"values", values},
            {"length", length},
            {"score_grain", score_grain},
            {"decay", uint64_t(decay * 1024)}};
}

Terms::Terms(const std::string& text, const std::string& maker, bool is_made)
    : digest(from_hex(blake3_hex(text))) {
    read_json(text, "the terms", LF_NOT_MASKED, [&](const Json& json) {
        expect(json.at("format") == TERMS_FORMAT || (is_made && json.at("format") == 1),
               "their format is not 2, so the app may need an update");
        format = json.at("format");
        expect(json.at("makers").contains(maker), "they have no part for this phone's maker");
        cluster = json.at("cluster"), base = json.at("base"), round = serial(json.at("round")),
        recipe = Recipe::of(json.at("recipe"));
        for (const Json& each : optional(json, "compared")) compared.push_back(each);
        if (format > 1) kit = json.at("kit"), compared_precision = json.at("compared_precision");
        std::set<std::string> seated;
        for (const Json& each : list(json.at("holders"), MOST_HOLDERS))
            expect(seated.insert(holders.emplace_back(offer_of(each)).holder).second,
                   "a holder has two offers");
        bits = whole(json.at("bits"), 8, 16), most_layers = whole(json.at("most_layers"), 1, 1000);
        most_phones = whole(json.at("most_phones"), 3, 250'000),
        least_phones = whole(json.at("least_phones"), 3, most_phones);
        const auto &common = list(json.at("layers"), MOST_LAYERS),
                   &own = list(json.at("makers").at(maker), MOST_LAYERS);
        expect(!holders.empty() && own.size() == common.size(),
               "they need a holder, and a portion for each layer");
        for (size_t i = 0; i < own.size(); i++) layers.push_back(layer_of(common[i], own[i]));
        if (const Json& stated = optional(json, "budget"); !stated.is_null())
            budget = budget_of(stated, layers);
        pads = optional(json, "pads") == true;
    });
}

void Terms::require_safe(const Masking& masking, const Invited& invited, const std::string& own_cluster,
                         double date_s) const {
    size_t count = holders.size(), votes = (count + count / 2) / 2 + 1, old = 0;
    for (const Offer& offer : holders) {
        insist(is_pinned(offer, masking) && !hpke_seal(from_hex(offer.box_key), "", "").empty(),
               "no key that this app pins signed a usable offer of the holder " + offer.holder);
        old += std::abs(date_s - double(offer.date_s)) > OLDEST_OFFER_S;
    }
    insist(count >= masking.least_holders, "the round has fewer holders than this app needs");
    insist(old <= count - votes, "too many holders' offers are over a week from this phone's date");
    insist(least_phones >= masking.least_phones, "smaller buckets would be opened than this app allows");
    insist(base == invited.base.manifest && round == invited.round && cluster == own_cluster &&
               layers.size() == invited.prices.size(),
           "the terms are for another cluster or round than the invitation");
    if (format > 1) {
        insist(kit == (invited.kit ? invited.kit->name : ""), "the terms name another kit than the invitation");
        insist(budget || usual_steps() >= LEAST_STEPS, "the terms have too few bits for their buckets");
    }
    insist(recipe.rate >= LEAST_RATE, "the recipe's rate is so small that deltas could round to zeros");
    const auto& asked = invited.private_layers;
    insist(budget ? invited.budget && invited.budget->epsilon == budget->epsilon &&
                        invited.budget->delta == budget->delta && !asked.empty() &&
                        asked.front() >= budget->schedule.first_layer
                  : asked.empty(),
           "the terms have another privacy budget than the invitation");
}

void Terms::require_own_voucher(const Masking& masking, const Seat& seat) const {
    std::vector<uint64_t> dates_s;
    for (const Offer& offer : holders) dates_s.push_back(offer.date_s);
    std::sort(dates_s.begin(), dates_s.end());
    std::string rest = masking.voucher.substr(masking.voucher.find('.') + 1);
    read_json(from_base64(rest.substr(0, rest.find('.'))), "the voucher", LF_NOT_MASKED,
              [&](const Json& claims) {
                  expect(claims.at("iss") == seat.maker && claims.at("sub") == seat.phone &&
                             from_base64(claims.at("cnf").at("jwk").at("x")) == public_key_of(masking.key),
                         "it is for another key or another phone");
                  expect(real(claims.at("exp"), 0, DBL_MAX) > double(dates_s[(dates_s.size() - 1) / 2]),
                         "it has expired: get a new one from the maker");
              });
}

void Terms::bind(Invitation& invitation) const {
    static_cast<Recipe&>(invitation) = recipe;
    invitation.max_layers = std::min<size_t>(invitation.max_layers, most_layers);
    for (size_t i = 0; i < layers.size(); i++) invitation.usual_norms[i] = layers[i].usual_norm;
    invitation.compared_precision = is_precision(compared_precision) ? compared_precision : "float32";
    auto names = [](const std::string& manifest, const VersionRef& ref) { return manifest == ref.manifest; };
    if (!std::equal(compared.begin(), compared.end(), invitation.compared.begin(), invitation.compared.end(),
                    names))
        invitation.compared.clear();
}

}  // namespace layerfold
