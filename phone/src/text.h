// Cuts texts into batches, and holds some out, by the rules of layerfold/client/training_text.py.
#pragma once
#include <list>
#include <vector>

#include "used_text.h"

namespace layerfold {

class Text {
  public:
    Text() = default;
    /// Takes the task's own batches if it has no texts. A run has at most `window` tokens. It leaves out what
    /// has been used, and notes what it takes.
    Text(const lf_task&, const std::vector<int32_t>& start, size_t window, size_t steps, UsedText&,
         const Cancellation&);

    const std::vector<lf_batch>& batches() const { return batches_; }
    const std::vector<lf_batch>& held_out() const { return held_out_; }

  private:
    struct Run {
        std::vector<int32_t> tokens;
        std::vector<uint8_t> word_lengths;
        std::vector<UsedText::Place> places{};
    };
    class Sample;
    std::vector<lf_batch> taken(Sample&, bool has_words, UsedText&);

    std::list<Run> runs_;
    std::vector<lf_batch> batches_, held_out_;
};

}  // namespace layerfold
