#include "model.h"

#include "floats.h"

namespace layerfold {
namespace {

bool is_real(const Stored& stored) {
    using Type = Stored::Type;
    return stored.type != Type::bytes && stored.type != Type::int8 && stored.type != Type::other;
}

bool is_packed(const Stored& stored, size_t count) {
    if (stored.type == Stored::Type::int8)
        return stored.shape == Shape{pieces_of(count, INT8_VALUES), INT8_BYTES};
    return stored.type == Stored::Type::bytes &&
           stored.shape == Shape{pieces_of(count, INT6_VALUES), INT6_BYTES};
}

}  // namespace

Model::Model(Folder& folder, const Manifest& manifest, const std::map<std::string, Stored>& kit)
    : layers_(manifest.layers.size()) {
    for (size_t layer = 0; layer < layers_.size(); layer++)
        add(manifest.layers[layer], folder.verified(manifest.layers[layer].file.name), layer);
    if (manifest.frozen) add(*manifest.frozen, folder.verified(manifest.frozen->file.name), {});
    for (const auto& [name, stored] : kit)
        if (is_real(stored)) tensors_.emplace(name, Tensor{name, stored.shape, stored, {}});
}

void Model::add(const Manifest::Part& part, const std::shared_ptr<File>& file, std::optional<size_t> layer) {
    auto held = tensors_in(file);
    for (const auto& [name, shape] : part.tensors) {
        auto found = held.find(name);
        require(found != held.end(), LF_UNUSABLE, file->name() + " lacks " + name);
        const Stored& stored = found->second;
        if (!layer && !is_real(stored)) continue;
        require(is_packed(stored, count_of(shape)) || (is_real(stored) && stored.shape == shape), LF_UNUSABLE,
                name + " has another shape or type in " + file->name() + " than in the manifest");
        auto [place, is_new] = tensors_.emplace(name, Tensor{name, shape, stored, layer});
        require(is_new, LF_UNUSABLE, "the manifest lists " + name + " twice");
        if (layer) layers_[*layer].push_back(&place->second);
    }
}

const Tensor* Model::find(const std::string& name) const {
    auto found = tensors_.find(name);
    return found == tensors_.end() ? nullptr : &found->second;
}

}  // namespace layerfold
