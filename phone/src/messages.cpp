#include "messages.h"

#include <cfloat>
#include <set>

namespace layerfold {
namespace {

constexpr size_t MOST_TENSORS = 1'000'000;
/// Far beyond the 10,000 of a private round, and small enough to leave a draw its precision.
constexpr double MOST_PRICE = 1e9;

const Json::array_t& optional_list(const Json& object, const char* key) {
    static const Json::array_t none;
    return optional(object, key).is_null() ? none : list(object.at(key), MOST_LAYERS);
}

Wire wire_of(const Json& recipe) {
    const Json& name = optional(recipe, "wire");
    if (name == "int4") return optional(recipe, "factors") == true ? Wire::factored : Wire::int4;
    return name == "bfloat16" ? Wire::bfloat16 : Wire::float32;
}

std::vector<Manifest::Spec> specs_of(const Json& tensors) {
    std::vector<Manifest::Spec> specs;
    for (const Json& each : list(tensors, MOST_TENSORS))
        specs.push_back({each.at("name"), shape_of(each.at("shape"))});
    return specs;
}

}  // namespace

Invitation::Invitation(const std::string& text) {
    read_json(text, "the invitation", LF_BAD_ARGUMENT, [&](const Json& json) {
        expect(json.at("status") == "invited", "the phone was not invited");
        manifest = json.at("base").at("manifest");
        max_layers = whole(json.at("max_layers"), 1, SIZE_MAX);
        for (const Json& each : list(json.at("prices"), MOST_LAYERS))
            prices.push_back(real(each, -MOST_PRICE, MOST_PRICE));
        for (const Json& each : optional_list(json, "usual_norms"))
            usual_norms.push_back(real(each, 0, DBL_MAX));
        expect(!prices.empty() && (usual_norms.empty() || usual_norms.size() == prices.size()),
               "its lists do not have a number for each layer");
        usual_norms.resize(prices.size());
        std::set<size_t> asked;
        for (const Json& each : optional_list(json, "private_layers"))
            asked.insert(whole(each, 0, prices.size() - 1));
        private_layers.assign(asked.begin(), asked.end());
        for (const Json& each : optional_list(optional(json, "compare"), "versions")) {
            expect(each.at("version").is_number_unsigned(), "a version is not a whole number");
            compared_versions.push_back(each.at("version"));
        }

        const Json& recipe = optional(json, "recipe");
        if (recipe.contains("rate")) rate = real(recipe.at("rate"), DBL_MIN, 1000);
        if (recipe.contains("steps")) steps = whole(recipe.at("steps"), 1, SIZE_MAX);
        if (recipe.contains("window")) window = whole(recipe.at("window"), 2, SIZE_MAX);
        wire = wire_of(recipe);
        for (const char* known : {"int6", "bfloat16"})
            if (optional(recipe, "precision") == known) precision = known;
    });
}

Manifest::Manifest(const std::string& text, const std::string& precision) {
    read_json(text, "the manifest", LF_UNUSABLE, [&](const Json& json) {
        expect(json.at("format") == 1, "its format is not 1, so the app may need an update");
        const Json& layout = json.at("layout");
        const auto &specs = list(layout.at("layers"), MOST_LAYERS),
                   &files = list(json.at("layers"), MOST_LAYERS);
        expect(specs.size() == files.size(), "it does not have files for each layer");
        for (size_t i = 0; i < specs.size(); i++) {
            const Json& file = optional(files[i], precision.c_str());
            layers.push_back({(file.is_null() ? files[i].at("bfloat16") : file).at("name"),
                              specs_of(specs[i].at("tensors"))});
        }
        if (!optional(json, "frozen").is_null())
            frozen = Part{json.at("frozen").at("name"), specs_of(layout.at("frozen"))};
    });
}

}  // namespace layerfold
