// A kit's ONNX graphs, loaded and checked against the steps that run them.
#pragma once
#include "plan.h"
#include "runtime.h"

namespace layerfold {

class Graphs {
  public:
    Graphs(const Runtime&, const std::map<std::string, Stored>& kit, const Plan&, const Cancellation&);

    /// It takes `iN`, and gives every `oN`.
    const Session& forward(const Step& step) const { return forward_.at(step.graph); }
    /// It takes `iN` and `cN`, and gives `gN` for every slot and trained tensor. Null if the step reads none.
    const Session* backward(const Step&) const;

  private:
    std::map<size_t, Session> forward_, backward_;
};

}  // namespace layerfold
