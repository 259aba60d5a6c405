#include "passes.h"

#include <cmath>

namespace layerfold {

Passes::Passes(const Plan& plan, const Graphs& graphs, const Weights& weights)
    : plan_(plan),
      weights_(weights),
      steps_(plan, graphs, weights),
      writers_(plan.slots.size()),
      last_readers_(plan.slots.size()) {
    for (size_t index = 0; index < plan.steps.size(); index++) {
        for (size_t slot : plan.steps[index].outputs) writers_[slot] = last_readers_[slot] = index;
        for (const Source& source : plan.steps[index].inputs)
            if (source.slot) last_readers_[*source.slot] = index;
    }
}

std::vector<Prediction> Passes::predict(const std::vector<Batch*>& batches,
                                        const std::vector<uint8_t>& kinds) const {
    std::vector<int32_t> targets;
    for (const Batch* batch : batches)
        targets.insert(targets.end(), batch->targets.begin(), batch->targets.end());
    Rows inputs = forward_to_head(batches, std::vector<bool>(plan_.slots.size()));
    return run_head(plan_.head, weights_, inputs, targets, kinds, HeadGradients::none).predictions;
}

void Passes::differentiate(Batch& batch, const std::vector<bool>& wanted, size_t memory_bytes,
                           const Take& take) const {
    Gradients gradients{wanted, std::vector<Floats>(plan_.slots.size()), {}};
    auto hand_over = [&](size_t index) {
        for (size_t layer = wanted.size(); layer--;) {
            if (plan_.first_uses[layer] != index) continue;
            if (wanted[layer]) take(layer, gradients.layers[layer]);
            gradients.layers.erase(layer);
        }
    };
    start_backward(batch, forward_to_head({&batch}, worth_keeping(wanted, memory_bytes)), gradients);
    hand_over(plan_.steps.size());
    for (size_t index = plan_.steps.size(); index--;) {
        std::optional<size_t> lowest = lowest_step(wanted);
        if (!lowest || *lowest > index) break;
        const Step& step = plan_.steps[index];
        if (index + 1 == plan_.steps.size() || plan_.steps[index + 1].block != step.block)
            restore(index, *lowest, batch, wanted);
        steps_.backward(step, batch, gradients, *lowest < index);
        for (size_t slot : step.outputs) batch.values[slot] = gradients.slots[slot] = {};
        hand_over(index);
    }
    batch.values.assign(plan_.slots.size(), {});
}

std::optional<size_t> Passes::lowest_step(const std::vector<bool>& wanted) const {
    std::optional<size_t> lowest;
    for (size_t layer = 0; layer < wanted.size(); layer++)
        if (auto first = plan_.first_uses[layer]; wanted[layer] && first && (!lowest || first < lowest))
            lowest = first;
    return lowest;
}

/// What passes into a block that the way back will reach, and then from the top down, what that way reads.
std::vector<bool> Passes::worth_keeping(const std::vector<bool>& wanted, size_t memory_bytes) const {
    std::vector<bool> kept(plan_.slots.size());
    size_t lowest = lowest_step(wanted).value_or(plan_.steps.size());
    if (lowest == plan_.steps.size()) return kept;
    for (size_t slot = 0; slot < kept.size(); slot++) {
        size_t last = plan_.steps[last_readers_[slot]].block;
        kept[slot] = last > plan_.steps[writers_[slot]].block && last >= plan_.steps[lowest].block;
    }
    for (size_t index = plan_.steps.size(); index-- > lowest;) {
        for (size_t slot : steps_.read_backward(plan_.steps[index], wanted)) {
            if (kept[slot]) continue;
            if (4 * plan_.slots[slot] > memory_bytes) return kept;
            kept[slot] = true, memory_bytes -= 4 * plan_.slots[slot];
        }
    }
    return kept;
}

/// Gives the head's input for each target.
Rows Passes::forward_to_head(const std::vector<Batch*>& batches, const std::vector<bool>& kept) const {
    for (size_t index = 0; index < plan_.steps.size(); index++) {
        steps_.forward(plan_.steps[index], batches);
        for (const Source& source : plan_.steps[index].inputs) {
            if (!source.slot || last_readers_[*source.slot] != index || kept[*source.slot] ||
                source.slot == plan_.head.input)
                continue;
            for (Batch* batch : batches) batch->values[*source.slot] = {};
        }
    }
    size_t count = 0, width = plan_.head.linear.inputs();
    for (const Batch* batch : batches) count += batch->targets.size();
    Rows inputs{Floats(count * width), count, width};
    float* out = inputs.row(0);
    for (const Batch* batch : batches)
        for (size_t i = 0; i < batch->targets.size(); i++)
            out = std::copy_n(&batch->values[plan_.head.input][batch->place(i) * width], width, out);
    return inputs;
}

void Passes::start_backward(Batch& batch, const Rows& inputs, Gradients& gradients) const {
    const Head& head = plan_.head;
    bool is_trained = gradients.wants(head.linear.matrix) || gradients.wants(head.linear.bias);
    HeadResult result = run_head(head, weights_, inputs, batch.targets, {},
                                 is_trained ? HeadGradients::both : HeadGradients::input);
    for (const Prediction& each : result.predictions)
        if (!std::isfinite(each.nats))
            throw Failure(LF_DIVERGED, "the loss is not finite: the rate may be too high");
    gradients.add(head.linear, inputs, result.output_gradient);
    Floats& spread = gradients.slots[head.input] = Floats::zeros(plan_.slots[head.input]);
    for (size_t i = 0; i < inputs.count; i++)
        std::copy_n(result.input_gradient.row(i), inputs.width, &spread[batch.place(i) * inputs.width]);
}

/// Computes again whatever the way back through the block that ends at step `last` reads, and was not kept.
void Passes::restore(size_t last, size_t lowest, Batch& batch, const std::vector<bool>& wanted) const {
    std::vector<bool> needed(plan_.slots.size());
    std::vector<size_t> again;
    for (size_t index = last + 1; index-- && plan_.steps[index].block == plan_.steps[last].block;) {
        const Step& step = plan_.steps[index];
        if (index >= lowest)
            for (size_t slot : steps_.read_backward(step, wanted)) needed[slot] = true;
        if (std::none_of(step.outputs.begin(), step.outputs.end(),
                         [&](size_t slot) { return needed[slot] && !batch.values[slot]; }))
            continue;
        again.push_back(index);
        for (const Source& source : step.inputs)
            if (source.slot) needed[*source.slot] = true;
    }
    for (size_t i = again.size(); i--;) steps_.forward(plan_.steps[again[i]], {&batch});
}

}  // namespace layerfold
