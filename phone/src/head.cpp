#include "head.h"

#include <cfloat>
#include <cmath>
#include <utility>

#include "strips.h"

namespace layerfold {
namespace {

/// How far a logit may pass the reference before the sums are scaled down.
constexpr float LEEWAY = 10;

/// The sums of one panel of tokens over the words so far. A token's own word is left out of all but `target`,
/// so that nothing cancels when it is nearly certain.
struct Running {
    using Best = float[3][PANEL];
    float target[PANEL], reference[PANEL];
    double others[PANEL] = {}, unknown[PANEL] = {};  ///< Of exp(logit - reference).
    Best known, beginning;                           ///< The largest logits, falling.
    int32_t likeliest[PANEL] = {};

    Running() {
        for (float* each :
             {target, reference, known[0], known[1], known[2], beginning[0], beginning[1], beginning[2]})
            std::fill_n(each, PANEL, -FLT_MAX);
    }
};

/// The slope of a logit, by the product that it came from.
INLINE float slope(float logit, float scale, float cap) {
    return cap ? scale * (cap - logit * logit / cap) : scale;
}

VECTORISED void to_logits(float* z, const float* bias, size_t rows, float scale, float cap) {
    for (size_t row = 0; row < rows; row++)
        for (size_t t = 0; t < PANEL; t++) z[row * PANEL + t] = (z[row * PANEL + t] + bias[row]) * scale;
    for (size_t i = 0; i < (cap ? rows * PANEL : 0); i++) {
        float faded = exponential(-2 * std::abs(z[i]));
        z[i] = std::copysign(cap * (1 - faded) / (1 + faded), z[i]);
    }
}

INLINE void enter(Running::Best& bests, const float* __restrict z) {
#pragma GCC unroll 1
    for (size_t t = 0; t < PANEL; t++) {
        float value = z[t];
        for (auto& best : bests) {
            float held = best[t];
            best[t] = value > held ? value : held, value = value > held ? held : value;
        }
    }
}

VECTORISED void rank(Running& __restrict running, const float* __restrict z, size_t first, size_t rows,
                     const uint8_t* kinds) {
    for (size_t row = 0; row < rows; row++, z += PANEL) {
        if (kinds[row] & LF_UNKNOWN) continue;  // A keyboard never suggests it.
#pragma GCC unroll 1
        for (size_t t = 0; t < PANEL; t++)
            running.likeliest[t] = z[t] > running.known[0][t] ? int32_t(first + row) : running.likeliest[t];
        enter(running.known, z);
        if (kinds[row] & LF_BEGINS_WORD) enter(running.beginning, z);
    }
}

VECTORISED void find_largest(float* __restrict most, const float* __restrict z, size_t rows) {
    for (size_t row = 0; row < rows; row++, z += PANEL)
#pragma GCC unroll 1
        for (size_t t = 0; t < PANEL; t++) most[t] = z[t] > most[t] ? z[t] : most[t];
}

/// Leaves in `z` what each word's row weighs in the input's gradient.
VECTORISED void exponentiate(Running& __restrict running, float* __restrict z, size_t rows,
                             const uint8_t* kinds, float scale, float cap) {
    float sums[2][PANEL] = {};
    for (size_t row = 0; row < rows; row++, z += PANEL) {
        float* sum = sums[kinds && kinds[row] & LF_UNKNOWN];
#pragma GCC unroll 1
        for (size_t t = 0; t < PANEL; t++) {
            float odds = exponential(z[t] - running.reference[t]);
            sum[t] += odds, z[t] = odds ? odds * slope(z[t], scale, cap) : 0;
        }
    }
    for (size_t t = 0; t < PANEL; t++)
        running.others[t] += sums[0][t] + sums[1][t], running.unknown[t] += sums[1][t];
}

VECTORISED void to_gradients(float* z, size_t count, float top, float factor, float scale, float cap) {
    for (size_t i = 0; i < count; i++) z[i] = exponential(z[i] - top) * factor * slope(z[i], scale, cap);
}

class Pass {
  public:
    Pass(const Head& head, const Rows& inputs, const std::vector<int32_t>& targets,
         const std::vector<uint8_t>& kinds, HeadGradients gradients)
        : head_(head),
          targets_(targets),
          kinds_(kinds),
          in_(inputs),
          running_(in_.count()),
          sums_(inputs.count, gradients == HeadGradients::none ? 0 : inputs.width) {
        size_t words = head.linear.outputs();
        if (gradients != HeadGradients::none)
            result_.input_gradient = {Floats(inputs.values.size()), inputs.count, inputs.width};
        if (gradients != HeadGradients::both) return;
        require(words <= MOST_VALUES / inputs.count, LF_NO_MEMORY, "the head is too large to train");
        result_.output_gradient = {Floats(inputs.count * words), inputs.count, words};
    }

    void add(const Strip& strip, const float* bias) {
        const uint8_t* kinds = kinds_.empty() ? nullptr : &kinds_[strip.first()];
        alignas(64) float z[STRIP_ROWS * PANEL];
        for (size_t panel = 0; panel < in_.count(); panel++) {
            size_t first = panel * PANEL, tokens = std::min(PANEL, targets_.size() - first);
            strip.across(z, in_.panel(panel));
            to_logits(z, bias, strip.rows(), head_.scale, head_.cap);
            if (const Rows& logits = result_.output_gradient; logits.values)
                transpose(logits.row(first) + strip.first(), logits.width, z, PANEL, strip.rows(), tokens);
            for (size_t t = 0; t < tokens; t++) {
                size_t row = targets_[first + t] - strip.first();
                if (row >= strip.rows()) continue;
                running_[panel].target[t] = std::exchange(z[row * PANEL + t], -INFINITY);
                if (sums_.features())
                    std::copy_n(strip.row(row), in_.features(), result_.input_gradient.row(first + t));
            }
            if (kinds) rank(running_[panel], z, strip.first(), strip.rows(), kinds);
            follow_the_largest(panel, z, strip.rows());
            exponentiate(running_[panel], z, strip.rows(), kinds, head_.scale, head_.cap);
            if (sums_.features()) strip.down(sums_.panel(panel), z);
        }
    }

    HeadResult finish() {
        for (size_t token = 0; token < targets_.size(); token++) {
            const Running& running = running_[token / PANEL];
            size_t t = token % PANEL;
            double target = running.target[t], top = std::max<double>(target, running.reference[t]);
            double rescaling = std::exp(running.reference[t] - top), others = running.others[t] * rescaling;
            double total = others + std::exp(target - top), factor = 1 / total / targets_.size();
            Prediction prediction{std::log(total) + top - target, running.unknown[t] * rescaling / total, {},
                                  {}, running.likeliest[t]};
            for (size_t i = 0; i < 3; i++)
                prediction.leads[i] = running.known[i][t] - target,
                    prediction.word_leads[i] = running.beginning[i][t] - target;
            if (prediction.leads[0] < 0 && !kinds_.empty() && !(kinds_[targets_[token]] & LF_UNKNOWN))
                prediction.likeliest = targets_[token];
            result_.predictions.push_back(prediction);

            float own = -others * factor * slope(target, head_.scale, head_.cap), rest = rescaling * factor;
            for (size_t i = 0; i < sums_.features(); i++) {
                float& value = result_.input_gradient.row(token)[i];  // Until now, the target's row.
                value = own * value + rest * sums_.panel(token / PANEL, i)[t];
            }
            if (const Rows& logits = result_.output_gradient; logits.values) {
                to_gradients(logits.row(token), logits.width, top, factor, head_.scale, head_.cap);
                logits.row(token)[targets_[token]] = own;
            }
        }
        return std::move(result_);
    }

  private:
    void follow_the_largest(size_t panel, const float* z, size_t rows) {
        Running& running = running_[panel];
        float most[PANEL];
        std::copy_n(running.reference, PANEL, most);
        find_largest(most, z, rows);
        for (size_t t = 0; t < PANEL; t++) {
            if (most[t] <= running.reference[t] + LEEWAY) continue;
            float factor = exponential(std::exchange(running.reference[t], most[t]) - most[t]);
            running.others[t] *= factor, running.unknown[t] *= factor;
            for (size_t i = 0; i < sums_.features(); i++) sums_.panel(panel, i)[t] *= factor;
        }
    }

    const Head& head_;
    const std::vector<int32_t>& targets_;
    const std::vector<uint8_t>& kinds_;
    Panels in_;
    std::vector<Running> running_;
    Panels sums_;  ///< Of the other words' rows, each by its weight.
    HeadResult result_{};
};

}  // namespace

HeadResult run_head(const Head& head, const Weights& weights, const Rows& inputs,
                    const std::vector<int32_t>& targets, const std::vector<uint8_t>& kinds,
                    HeadGradients gradients) {
    Floats bias = Floats::zeros(head.linear.outputs());
    if (head.linear.bias) weights.read(*head.linear.bias, bias.data(), 0, bias.size());
    Pass pass(head, inputs, targets, kinds, gradients);
    for (Strip strip(weights, *head.linear.matrix); strip.next();) pass.add(strip, &bias[strip.first()]);
    return pass.finish();
}

}  // namespace layerfold
