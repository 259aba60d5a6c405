// The runs of tokens that a runnable model has read. They share their starts, and the work on those.
#pragma once
#include "runnable.h"

namespace layerfold {

class Tree {
  public:
    using Place = size_t;
    /// It comes before every text, and no token sees its row of the cache. So the cache is never empty.
    static constexpr Place ROOT = 0;

    explicit Tree(const Runnable&);

    /// Forgets all but `context`, and what follows it if that is little. Gives the place of its last token, for
    /// which chances are then wanted.
    Place go_to(const Tokens& context);
    /// The place of a token after another, for which chances are then wanted.
    Place after(Place, int32_t token);
    /// Reads every token that is new, in one pass over the weights.
    void read();
    /// Of each token coming next, once the place has been read.
    const std::vector<float>& chances(Place place) const { return nodes_[place].chances; }

  private:
    struct Node {
        Place parent;
        int32_t token;
        int64_t position;
        bool is_wanted;
        std::vector<float> chances{};
    };

    std::optional<Place> child(Place, int32_t token) const;
    Place add(Place parent, int32_t token, bool is_wanted);
    void keep(const std::vector<bool>& kept);
    size_t read_count() const { return cache_.size() / model_.cache_width; }

    const Runnable& model_;
    std::vector<Node> nodes_;   ///< Each comes after its parent.
    std::vector<float> cache_;  ///< A row for each of the first nodes, which have been read.
};

}  // namespace layerfold
