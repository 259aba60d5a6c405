#include "tree.h"

#include <algorithm>

namespace layerfold {
namespace {

/// Each holds a number for every token of the vocabulary.
constexpr size_t MOST_KEPT_BRANCHES = 32;

}  // namespace

Tree::Tree(const Runnable& model) : model_(model), nodes_{{ROOT, -1, -1, false}}, cache_(model.cache_width) {}

std::optional<Tree::Place> Tree::child(Place parent, int32_t token) const {
    for (Place place = parent + 1; place < nodes_.size(); place++)
        if (nodes_[place].parent == parent && nodes_[place].token == token) return place;
    return {};
}

Tree::Place Tree::add(Place parent, int32_t token, bool is_wanted) {
    nodes_.push_back({parent, token, nodes_[parent].position + 1, is_wanted});
    return nodes_.size() - 1;
}

Tree::Place Tree::after(Place parent, int32_t token) {
    auto found = child(parent, token);
    return found ? *found : add(parent, token, true);
}

Tree::Place Tree::go_to(const Tokens& context) {
    nodes_.erase(nodes_.begin() + read_count(), nodes_.end());  // A failure may have left some unread.
    std::vector<bool> kept(nodes_.size());
    kept[ROOT] = true;
    Place last = ROOT;
    size_t shared = 0;
    for (; shared < context.size(); shared++) {
        auto next = child(last, context[shared]);
        if (!next || (shared + 1 == context.size() && chances(*next).empty())) break;
        nodes_[last].chances = std::vector<float>();
        kept[last = *next] = true;
    }
    // Only the context's last token keeps its chances, so whatever follows one that has them has them too.
    size_t branches = 0;
    for (Place place = last + 1; shared == context.size() && place < nodes_.size(); place++)
        if (Place parent = nodes_[place].parent; parent >= last && kept[parent] && branches++ < MOST_KEPT_BRANCHES)
            kept[place] = true;
    if (shared < context.size()) nodes_[last].chances = std::vector<float>();
    keep(kept);
    for (last = shared; shared < context.size(); shared++)
        last = add(last, context[shared], shared + 1 == context.size());
    return last;
}

void Tree::keep(const std::vector<bool>& kept) {
    std::vector<Place> moved(nodes_.size());
    size_t count = 0, width = model_.cache_width;
    for (Place place = 0; place < nodes_.size(); place++) {
        if (!kept[place]) continue;
        nodes_[place].parent = moved[nodes_[place].parent];
        if ((moved[place] = count++) == place) continue;
        nodes_[moved[place]] = std::move(nodes_[place]);
        std::copy_n(&cache_[place * width], width, &cache_[moved[place] * width]);
    }
    nodes_.erase(nodes_.begin() + count, nodes_.end());
    cache_.resize(count * width);
}

void Tree::read() {
    size_t first = read_count(), count = nodes_.size() - first;
    if (!count) return;
    Runnable::Step step;
    step.mask.assign(count * nodes_.size(), Runnable::HIDDEN);
    for (size_t row = 0; row < count; row++) {
        const Node& node = nodes_[first + row];
        step.tokens.push_back(node.token);
        step.positions.push_back(node.position);
        if (node.is_wanted) step.wanted.push_back(row);
        for (Place seen = first + row; seen != ROOT; seen = nodes_[seen].parent)
            step.mask[row * nodes_.size() + seen] = 0;
    }
    try {
        std::vector<float> all = model_.run(step, cache_);
        for (size_t i = 0; i < step.wanted.size(); i++)
            nodes_[first + step.wanted[i]].chances.assign(all.begin() + i * model_.words,
                                                          all.begin() + (i + 1) * model_.words);
    } catch (const std::exception&) {
        cache_.resize(first * model_.cache_width);
        throw;
    }
}

}  // namespace layerfold
