#include "messages.h"

#include <cfloat>
#include <set>

#include "file.h"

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

FileRef file_of(const Json& layer, const std::string& precision) {
    static const std::map<std::string, std::string> IN_ITS_PLACE = {
        {"int8", "average"}, {"average", "float32"}, {"int6", "bfloat16"}};
    if (optional(layer, precision.c_str()).is_null() && IN_ITS_PLACE.count(precision))
        return file_of(layer, IN_ITS_PLACE.at(precision));
    return FileRef::of(layer.at(precision));
}

std::string name_in(const Json& value) {
    expect(is_hashed_name(value), "a file's name must be plain, and end in its hash");
    return value;
}

}  // namespace

bool is_precision(const std::string& name) {
    return name == "float32" || name == "bfloat16" || name == "int6" || name == "average" || name == "int8";
}

FileRef FileRef::of(const Json& json) { return {name_in(json.at("name")), serial(json.at("size_bytes"))}; }

VersionRef VersionRef::of(const Json& json) {
    return {serial(json.at("version")), name_in(json.at("manifest")), json.at("signature"),
            optional_text(json, "model")};
}

Recipe Recipe::of(const Json& recipe) {
    Recipe made;
    if (recipe.contains("rate")) made.rate = real(recipe.at("rate"), DBL_MIN, 1000);
    if (recipe.contains("steps")) made.steps = whole(recipe.at("steps"), 1, SIZE_MAX);
    if (recipe.contains("window")) made.window = whole(recipe.at("window"), 2, SIZE_MAX);
    made.wire = wire_of(recipe);
    for (const char* known : {"int6", "bfloat16"})
        if (optional(recipe, "precision") == known) made.precision = known;
    return made;
}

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
        const Json& compare = optional(json, "compare");
        for (const Json& each : optional_list(compare, "versions")) compared.push_back(VersionRef::of(each));
        if (is_precision(optional_text(compare, "precision"))) compared_precision = compare.at("precision");

        static_cast<Recipe&>(*this) = Recipe::of(optional(json, "recipe"));
    });
}

Manifest::Manifest(const std::string& text, const std::string& wanted)
    : precision(wanted == "average" ? "float32" : wanted) {
    read_json(text, "the manifest", LF_UNUSABLE, [&](const Json& json) {
        expect(json.at("format") == 1, "its format is not 1, so the app may need an update");
        const Json& layout = json.at("layout");
        const auto &specs = list(layout.at("layers"), MOST_LAYERS),
                   &files = list(json.at("layers"), MOST_LAYERS);
        expect(specs.size() == files.size(), "it does not have files for each layer");
        for (size_t i = 0; i < specs.size(); i++) {
            if (!optional(files[i], wanted.c_str()).is_null()) precision = wanted;
            layers.push_back({file_of(files[i], wanted), specs_of(specs[i].at("tensors"))});
        }
        if (!optional(json, "frozen").is_null())
            frozen = Part{FileRef::of(json.at("frozen")), specs_of(layout.at("frozen"))};
        for (const auto& [name, file] : optional(json, "assets").items())
            assets.emplace(name, FileRef::of(file));
        version = serial(json.at("version")), model = optional_text(json, "model");
    });
}

Manifest Manifest::with_only(const std::optional<FileRef>& file) const {
    Manifest bare = *this;
    bare.assets.clear();
    bare.layers.clear();
    bare.frozen.reset();
    bare.runnable = file;
    return bare;
}

std::vector<std::pair<std::string, FileRef>> Manifest::files() const {
    std::vector<std::pair<std::string, FileRef>> found;
    if (runnable) found.emplace_back("model.onnx", *runnable);
    if (frozen) found.emplace_back("frozen", frozen->file);
    for (const auto& [name, file] : assets) found.emplace_back("assets/" + name, file);
    for (size_t i = 0; i < layers.size(); i++)
        found.emplace_back("layers/" + std::to_string(i), layers[i].file);
    return found;
}

}  // namespace layerfold
