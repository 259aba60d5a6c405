// The text that has gone into masked sums without noise. Its twin, with the rules, is
// layerfold/client/used_text.py.
#pragma once
#include <set>
#include <vector>

#include "failure.h"

namespace layerfold {

class UsedText {
  public:
    struct Place {
        const lf_text* text;
        size_t index;
    };

    /// For any other kind of round: all text is new, and none is noted.
    UsedText() = default;
    /// What an earlier try at the same `turn` noted may be used again.
    UsedText(std::string path, const std::string& model, std::string turn);

    /// By token.
    std::vector<bool> of(const lf_text&);
    void note(const std::vector<Place>& run);
    /// For an app that cuts its own batches. If it is new enough, it is noted.
    bool takes(const lf_batch&);
    /// The file was damaged, so every text that was asked about has been noted as used.
    bool was_lost() const { return was_lost_; }
    void save() const;

  private:
    using Marks = std::vector<uint64_t>;
    void note(const lf_text&);
    std::vector<bool> covered(const lf_text&) const;

    std::string path_, turn_;
    std::vector<std::pair<std::string, Marks>> earlier_;  ///< By turn, oldest first.
    Marks known_;                                         ///< All of those, sorted.
    std::set<uint64_t> own_;
    bool was_lost_ = false;
};

}  // namespace layerfold
