#include "costs.h"

#include <algorithm>
#include <cstdio>
#include <numeric>

#include "weights.h"

namespace layerfold {
namespace {

/// The runtime, and the work on one step of a block. It was measured: see "Cost" in docs/phone.md.
constexpr uint64_t WORKING_BYTES = 70'000'000;

/// For each step, the bytes of its outputs that a later block reads.
std::vector<uint64_t> passed_on_bytes(const Plan& plan) {
    std::vector<size_t> last_blocks(plan.slots.size());
    for (const Step& step : plan.steps)
        for (const Source& source : step.inputs)
            if (source.slot) last_blocks[*source.slot] = step.block;
    std::vector<uint64_t> sizes;
    for (const Step& step : plan.steps) {
        uint64_t& size_bytes = sizes.emplace_back();
        for (size_t slot : step.outputs)
            if (last_blocks[slot] > step.block) size_bytes += sizeof(float) * plan.slots[slot];
    }
    return sizes;
}

}  // namespace

Costs::Costs(const Plan& plan, const Model& model, const Invitation& invitation, uint64_t reserved_bytes)
    : steps(invitation.steps),
      reserved_bytes(reserved_bytes),
      layers(model.layers().size()) {
    double places = plan.sequences == 1 ? std::min(plan.window, invitation.window) : plan.places();
    auto book = [&](const Linear& linear) {
        double flops = 2 * places * linear.matrix->size();
        if (linear.matrix->layer) layers[*linear.matrix->layer].flops += flops;
        return flops;
    };
    head_flops = book(plan.head.linear);
    std::vector<uint64_t> passed_on = passed_on_bytes(plan);
    std::vector<Layer> from_step(plan.steps.size() + 1);
    for (size_t index = plan.steps.size(); index--;) {
        const Step& step = plan.steps[index];
        Layer& way = from_step[index] = from_step[index + 1];
        if (step.kind == Step::Kind::product) way.back_flops += book(step.linear);
        way.input_bytes += passed_on[index];
        for (size_t slot : step.outputs) way.all_bytes += sizeof(float) * plan.slots[slot];
    }
    forward_flops = from_step.front().back_flops + head_flops;
    for (size_t index = 0; index < layers.size(); index++) {
        if (!plan.first_uses[index]) continue;
        double flops = layers[index].flops;
        layers[index] = from_step[*plan.first_uses[index]];
        layers[index].flops = flops;
        layers[index].delta_bytes = Weights::delta_bytes(model.layers()[index]);
    }
}

/// The longest of the ways to the layers from `reach` up. A higher layer may be used earlier.
Costs::Layer Costs::way_back(uint32_t reach) const {
    return *std::max_element(layers.begin() + reach, layers.end(),
                             [](const Layer& a, const Layer& b) { return a.all_bytes < b.all_bytes; });
}

/// The median. A head may be far larger than a block, and must not decide how many blocks fit.
uint64_t Costs::usual_delta_bytes() const {
    std::vector<uint64_t> sizes;
    for (const Layer& layer : layers)
        if (layer.delta_bytes) sizes.push_back(layer.delta_bytes);
    std::sort(sizes.begin(), sizes.end());
    return sizes.empty() ? 0 : sizes[(sizes.size() - 1) / 2];
}

uint64_t Costs::needed_bytes(uint32_t reach) const {
    return WORKING_BYTES + reserved_bytes + way_back(reach).input_bytes;
}

Costs::Fit Costs::fit_of(const lf_task& task, uint32_t budget, uint32_t reach) const {
    auto less = [](uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); };
    if (!task.memory_bytes) return {budget, reach, less(task.spare_memory_bytes, reserved_bytes)};
    return {budget, reach, less(task.memory_bytes, needed_bytes(reach))};
}

/// A gradient with respect to a block's input, or to its weights, costs one forward pass each. So does a
/// batch's score, and so does computing a block again, which is counted unless all of the way back fits.
double Costs::joules(const lf_task& task, const Fit& fit) const {
    std::vector<double> own;
    for (size_t index = fit.reach; index < layers.size(); index++) own.push_back(layers[index].flops);
    std::sort(own.rbegin(), own.rend());
    double probed = std::accumulate(own.begin(), own.end(), 0.0);
    double trained = std::accumulate(own.begin(), own.begin() + std::min<size_t>(fit.budget, own.size()), 0.0);
    Layer way = way_back(fit.reach);
    bool recomputes = fit.budget * usual_delta_bytes() + way.all_bytes > fit.spare_memory_bytes;
    double step = 2 * forward_flops + head_flops + (1 + recomputes) * way.back_flops;
    return (steps * step + probed + (steps - 1.0) * trained) / task.flops_per_joule;
}

bool Costs::affords(const lf_task& task, const Fit& fit) const {
    return (!task.memory_bytes || needed_bytes(fit.reach) <= task.memory_bytes) &&
           (!task.flops_per_joule || joules(task, fit) <= task.battery_joules);
}

void Costs::refuse(const lf_task& task, const Fit& fit, const std::string& what) const {
    char needs[96];
    if (task.memory_bytes && needed_bytes(fit.reach) > task.memory_bytes)
        snprintf(needs, sizeof needs, "%.0f bytes, and the device allows %.0f", double(needed_bytes(fit.reach)),
                 double(task.memory_bytes));
    else
        snprintf(needs, sizeof needs, "%.3g J, and the device allows %.3g", joules(task, fit), task.battery_joules);
    throw Failure(LF_TOO_COSTLY, what + " would take " + needs);
}

Costs::Fit Costs::plan(const lf_task& task) const {
    uint32_t top = layers.size();
    while (top && !layers[--top].delta_bytes) continue;  // No plan may rest on unused layers alone.
    if (!has_device(task) || layers.empty() || task.reach > top || !task.budget) {
        uint64_t spare_bytes = task.spare_memory_bytes;
        return {task.budget, task.reach, spare_bytes - std::min(spare_bytes, reserved_bytes)};
    }
    for (uint32_t reach = task.reach; reach <= top; reach++) {
        for (uint32_t budget = std::min<size_t>(task.budget, layers.size() - reach); budget; budget--) {
            Fit fit = fit_of(task, budget, reach);
            // Further deltas would go to the disk, and wear it at every step.
            bool spills = task.memory_bytes && budget > 1 && budget * usual_delta_bytes() > fit.spare_memory_bytes;
            if (!spills && affords(task, fit)) return fit;
        }
    }
    refuse(task, fit_of(task, 1, top), "the top layer alone");
}

Costs::Fit Costs::require_affordable(const lf_task& task, const std::vector<size_t>& named) const {
    Fit fit = fit_of(task, named.size(), *std::min_element(named.begin(), named.end()));
    if (!affords(task, fit)) refuse(task, fit, "the layers that this private round asks for");
    return fit;
}

}  // namespace layerfold
