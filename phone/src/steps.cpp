#include "steps.h"

#include "strips.h"

namespace layerfold {

void Gradients::add(const Linear& linear, const Rows& input, const Rows& output_gradient) {
    if (wants(linear.matrix)) layers[*linear.matrix->layer].add_matrix(linear, input, output_gradient);
    if (wants(linear.bias)) layers[*linear.bias->layer].add_bias(*linear.bias, output_gradient);
}

void Steps::forward(const Step& step, const std::vector<Batch*>& batches) const {
    if (step.kind == Step::Kind::product) return multiply(step, batches);
    for (Batch* batch : batches) {
        if (step.kind == Step::Kind::lookup) {
            look_up(step, *batch);
            continue;
        }
        const Session& session = graphs_.forward(step);
        std::vector<Floats> results = run(session, step, *batch, nullptr);
        for (size_t i = 0; i < results.size(); i++)
            batch->values[step.outputs[session.outputs()[i].number]] = results[i];
    }
}

std::vector<size_t> Steps::read_backward(const Step& step, const std::vector<bool>& wanted) const {
    std::vector<size_t> slots;
    if (step.kind == Step::Kind::product) {
        if (auto layer = step.linear.matrix->layer; layer && wanted[*layer])
            slots.push_back(*step.inputs[0].slot);
    } else if (const Session* session = step.kind == Step::Kind::graph ? graphs_.backward(step) : nullptr) {
        for (const Session::Port& port : session->inputs())
            if (port.letter == 'i' && step.inputs[port.number].slot)
                slots.push_back(*step.inputs[port.number].slot);
    }
    return slots;
}

void Steps::backward(const Step& step, Batch& batch, Gradients& gradients, bool goes_on) const {
    if (std::none_of(step.outputs.begin(), step.outputs.end(),
                     [&](size_t slot) { return bool(gradients.slots[slot]); }))
        return;
    if (step.kind == Step::Kind::product) return multiply_backward(step, batch, gradients, goes_on);
    const Session* session = step.kind == Step::Kind::graph ? graphs_.backward(step) : nullptr;
    if (!session) return;
    std::vector<Floats> results = run(*session, step, batch, &gradients);
    for (size_t i = 0; i < results.size(); i++) {
        const Source& source = step.inputs[session->outputs()[i].number];
        if (source.slot) accumulate(gradients.slots[*source.slot], results[i]);
        if (gradients.wants(source.tensor))
            gradients.layers[*source.tensor->layer].add(*source.tensor, results[i]);
    }
}

void Steps::look_up(const Step& step, Batch& batch) const {
    const Tensor& table = *step.inputs[0].tensor;
    size_t width = table.shape[1];
    Floats& rows = batch.values[step.outputs[0]] = Floats(plan_.places() * width);
    for (size_t place = 0; place < plan_.places(); place++)
        weights_.read(table, &rows[place * width], batch.tokens[place] * width, width);
}

void Steps::multiply(const Step& step, const std::vector<Batch*>& batches) const {
    const Linear& linear = step.linear;
    std::vector<Rows> inputs, outputs;
    for (Batch* batch : batches) {
        inputs.push_back(batch->rows(batch->values[*step.inputs[0].slot], linear.inputs()));
        outputs.push_back(batch->new_rows(step.outputs[0], linear.outputs()));
        batch->values[step.outputs[0]] = outputs.back().values;
    }
    multiply_rows(weights_, *linear.matrix, !linear.transposed, inputs, outputs);
    if (!linear.bias) return;
    Floats bias = read(*linear.bias);
    for (const Rows& rows : outputs)
        for (size_t i = 0; i < rows.count; i++) add(rows.row(i), bias.data(), rows.width);
}

void Steps::multiply_backward(const Step& step, const Batch& batch, Gradients& gradients,
                              bool goes_on) const {
    const Linear& linear = step.linear;
    size_t input = *step.inputs[0].slot;
    Rows given = batch.rows(gradients.slots[step.outputs[0]], linear.outputs());
    gradients.add(linear, batch.rows(batch.values[input], linear.inputs()), given);
    if (!goes_on) return;
    Rows result = batch.new_rows(input, linear.inputs());
    multiply_rows(weights_, *linear.matrix, linear.transposed, {given}, {result});
    accumulate(gradients.slots[input], result.values);
}

std::vector<Floats> Steps::run(const Session& session, const Step& step, Batch& batch,
                               const Gradients* gradients) const {
    std::vector<Floats> held, results;
    std::vector<void*> buffers;
    for (const Session::Port& port : session.inputs()) {
        if (port.letter == 'c') {
            const Floats& given = gradients->slots[step.outputs[port.number]];
            held.push_back(given ? given : Floats::zeros(port.size));
        } else if (!port.is_tokens) {
            const Source& source = step.inputs[port.number];
            held.push_back(source.slot ? batch.values[*source.slot] : read(*source.tensor));
        }
        buffers.push_back(port.is_tokens ? static_cast<void*>(batch.tokens.data()) : held.back().data());
    }
    for (const Session::Port& port : session.outputs())
        buffers.push_back(results.emplace_back(port.size).data());
    session.run(buffers);
    return results;
}

Floats Steps::read(const Tensor& tensor) const {
    Floats values(tensor.size());
    weights_.read(tensor, values.data(), 0, values.size());
    return values;
}

}  // namespace layerfold
