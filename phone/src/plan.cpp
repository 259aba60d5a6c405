#include "plan.h"

namespace layerfold {
namespace {

constexpr size_t MOST_PLACES = 1 << 14, MOST_SLOTS = 1 << 16, MOST_SLOT_VALUES = 1 << 29;
/// Of a matrix, or of the activations that it multiplies. Padded buffers can then be counted in 32 bits.
constexpr size_t LONGEST_SIDE = 1 << 22;

class Reader {
  public:
    Reader(Plan& plan, const Model& model) : plan_(plan), model_(model), is_written_(plan.slots.size()) {}

    Step step(const Json& json, size_t block) {
        Step step{Step::Kind::graph, block, {}, {}, {}};
        if (json.at("kind") == "graph") {
            step.graph = whole(json.at("graph"), 0, MOST_SLOTS);
            for (const Json& each : list(json.at("inputs"), MOST_SLOTS))
                step.inputs.push_back(each.is_null()     ? Source{}
                                      : each.is_string() ? Source{{}, tensor(each)}
                                                         : Source{read(each)});
            for (const Json& each : list(json.at("outputs"), MOST_SLOTS))
                step.outputs.push_back(written(each));
        } else if (json.at("kind") == "product") {
            step.kind = Step::Kind::product, step.linear = linear(json, json.at("transposed"));
            step.inputs = {{read(json.at("input"))}, {{}, step.linear.matrix}};
            if (step.linear.bias) step.inputs.push_back({{}, step.linear.bias});
            step.outputs = {written(json.at("output"))};
            size_t input = *step.inputs[0].slot, rows = plan_.slots[input] / step.linear.inputs();
            expect_size(input, rows, step.linear.inputs());
            expect_size(step.outputs[0], rows, step.linear.outputs());
        } else {
            expect(json.at("kind") == "lookup", "a step is of an unknown kind");
            const Tensor* table = matrix(json.at("tensor"));
            expect(!table->layer, "it was made for a model in which " + table->name + " is frozen");
            step.kind = Step::Kind::lookup, step.inputs = {{{}, table}},
            step.outputs = {written(json.at("output"))};
            expect_size(step.outputs[0], plan_.places(), table->shape[1]);
            plan_.words = std::min(plan_.words, table->shape[0]);
        }
        return step;
    }

    Head head(const Json& json) {
        const Json& cap = json.at("cap");
        Head head{linear(json, false), read(json.at("input")), float(real(json.at("scale"), 1e-9, 1e9)),
                  cap.is_null() ? 0 : float(real(cap, 1e-9, 1e9))};
        expect_size(head.input, plan_.places(), head.linear.inputs());
        plan_.words = std::min(plan_.words, head.linear.outputs());
        return head;
    }

    /// A product's gradient is ranked and applied as if it were its matrix's whole gradient.
    void finish() const {
        for (const Tensor* each : multiplied_)
            expect(!each->layer || uses_.at(each) == 1,
                   "it was made for a model in which " + each->name + " is frozen");
    }

  private:
    const Tensor* tensor(const Json& json) {
        const Tensor* found = model_.find(json);
        expect(found, "it is for another model, which has " + json.get<std::string>());
        if (found->layer && !plan_.first_uses[*found->layer])
            plan_.first_uses[*found->layer] = plan_.steps.size();
        uses_[found]++;
        return found;
    }

    const Tensor* matrix(const Json& json) {
        const Tensor* found = tensor(json);
        expect(found->shape.size() == 2 && found->size(), found->name + " is not a matrix");
        expect(std::max(found->shape[0], found->shape[1]) <= LONGEST_SIDE, found->name + " is too large");
        return found;
    }

    Linear linear(const Json& json, bool transposed) {
        const Json& bias = json.at("bias");
        Linear made{matrix(json.at("tensor")), bias.is_null() ? nullptr : tensor(bias), transposed};
        expect(!made.bias || made.bias->shape == Shape{made.outputs()},
               "a bias does not fit " + made.matrix->name);
        multiplied_.push_back(made.matrix);
        return made;
    }

    size_t read(const Json& json) const {
        size_t slot = whole(json, 0, plan_.slots.size() - 1);
        expect(is_written_[slot], "a slot is read before it is written");
        return slot;
    }

    size_t written(const Json& json) {
        size_t slot = whole(json, 0, plan_.slots.size() - 1);
        expect(!is_written_[slot], "a slot is written twice");
        is_written_[slot] = true;
        return slot;
    }

    void expect_size(size_t slot, uint64_t rows, uint64_t width) const {
        expect(rows <= LONGEST_SIDE && plan_.slots[slot] == rows * width,
               "it is for a model of another width");
    }

    Plan& plan_;
    const Model& model_;
    std::vector<bool> is_written_;
    std::map<const Tensor*, size_t> uses_;
    std::vector<const Tensor*> multiplied_;
};

}  // namespace

Plan::Plan(const std::string& text, const Model& model)
    : first_uses(model.layers().size()), words(INT32_MAX) {
    read_json(text, "the kit", LF_UNUSABLE, [&](const Json& json) {
        expect(json.at("format") == 1, "its format is not 1, so the app may need an update");
        sequences = whole(json.at("sequences"), 1, MOST_PLACES);
        window = whole(json.at("window"), 1, MOST_PLACES / sequences);
        size_t room = MOST_SLOT_VALUES;
        for (const Json& each : list(json.at("slots"), MOST_SLOTS))
            room -= slots.emplace_back(whole(each, 1, room));
        expect(!slots.empty(), "it has no slot");
        Reader reader(*this, model);
        const auto& blocks = list(json.at("blocks"), MOST_SLOTS);
        for (size_t block = 0; block < blocks.size(); block++)
            for (const Json& each : list(blocks[block], MOST_SLOTS - steps.size()))
                steps.push_back(reader.step(each, block));
        head = reader.head(json.at("head"));
        reader.finish();
        for (const Json& name : list(json.at("constants"), MOST_SLOTS))
            if (const Tensor* found = model.find(name); found && found->layer) constants.push_back(found);
    });
}

}  // namespace layerfold
