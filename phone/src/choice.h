// Which layers to train: the rule of layerfold/learning/choice.py, for gradients that are measured one by
// one.
#pragma once
#include <cstddef>
#include <optional>
#include <vector>

namespace layerfold {

/// Importance moves a layer's odds by a bounded factor, so many layers lose whatever their gradient, and need
/// not be measured. That fails only if a layer has no gradient at all, and is then tried again with
/// `is_wary`.
class Choice {
  public:
    struct Candidate {
        size_t layer;
        double price, luck, usual_norm;
        std::optional<double> norm;
    };

    Choice(std::vector<Candidate> candidates, size_t count, bool is_wary);

    void measured(size_t layer, double norm);
    /// Those that are not yet measured, and could change the winners or their corrections.
    std::vector<size_t> worth_measuring() const;
    /// The measured layers that have not yet lost. In the end they are the winners.
    std::vector<size_t> leaders() const;
    /// What a winner's delta is multiplied by: its chance without importance, over its chance with it.
    double correction(size_t layer) const;

  private:
    double worth(const Candidate&, bool is_plain) const;
    double lowest_score(const Candidate&) const;

    std::vector<Candidate> candidates_;
    size_t count_;
    bool is_wary_;
    double swing_ = 0;  ///< The most that importance adds to a score, or takes.
};

}  // namespace layerfold
