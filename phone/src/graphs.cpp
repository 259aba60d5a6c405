#include "graphs.h"

namespace layerfold {
namespace {

bool has_gradient(const Source& source) { return source.slot || (source.tensor && source.tensor->layer); }

bool fits(const Session::Port& port, const Step& step, const Plan& plan) {
    if (port.letter == 'o' || port.letter == 'c')
        return port.number < step.outputs.size() && !port.is_tokens &&
               port.size == plan.slots[step.outputs[port.number]];
    if (port.number >= step.inputs.size()) return false;
    const Source& source = step.inputs[port.number];
    if (source.slot) return !port.is_tokens && port.size == plan.slots[*source.slot];
    if (source.tensor) return !port.is_tokens && port.size == source.tensor->size();
    return port.letter == 'i' && port.is_tokens && port.size == plan.places();
}

/// `wanted` says which numbers must be among the outputs.
void check(const Session& session, const std::string& takes, char gives, std::vector<bool> wanted,
           const Step& step, const Plan& plan) {
    auto allow = [](bool holds) {
        require(holds, LF_UNUSABLE,
                "the kit is for another model, or for other layers: a graph does not fit");
    };
    for (const Session::Port& port : session.inputs())
        allow(takes.find(port.letter) != takes.npos && fits(port, step, plan));
    for (const Session::Port& port : session.outputs()) {
        allow(port.letter == gives && fits(port, step, plan) && wanted[port.number]);
        wanted[port.number] = false;
    }
    allow(std::count(wanted.begin(), wanted.end(), true) == 0);
}

}  // namespace

Graphs::Graphs(const Runtime& runtime, const std::map<std::string, Stored>& kit, const Plan& plan,
               const Cancellation& cancellation) {
    auto load = [&](std::map<size_t, Session>& sessions, const std::string& way,
                    size_t graph) -> const Session& {
        if (!sessions.count(graph)) {
            cancellation.check();
            auto found = kit.find(way + "/" + std::to_string(graph));
            require(found != kit.end(), LF_UNUSABLE, "the kit lacks a " + way + " graph");
            sessions.try_emplace(graph, runtime, found->second.bytes());
        }
        return sessions.at(graph);
    };
    for (const Step& step : plan.steps) {
        if (step.kind != Step::Kind::graph) continue;
        check(load(forward_, "forward", step.graph), "i", 'o', std::vector<bool>(step.outputs.size(), true),
              step, plan);
        std::vector<bool> wanted;
        for (const Source& source : step.inputs) wanted.push_back(has_gradient(source));
        if (std::count(wanted.begin(), wanted.end(), true))
            check(load(backward_, "backward", step.graph), "ic", 'g', wanted, step, plan);
    }
}

const Session* Graphs::backward(const Step& step) const {
    return std::any_of(step.inputs.begin(), step.inputs.end(), has_gradient) ? &backward_.at(step.graph)
                                                                             : nullptr;
}

}  // namespace layerfold
