#include "gradient.h"

#include <cmath>

#include "strips.h"

namespace layerfold {
namespace {

/// The square of the norm of A'B is the sum of AA' times BB', value by value. With few tokens, that is
/// several times less work than A'B itself.
double squared_norm(const Rows& one, const Rows& other) {
    const Panels sides[2] = {Panels(one), Panels(other)};
    alignas(64) float grams[2][PANEL * PANEL];
    double sum = 0;
    for (size_t i = 0; i < sides[0].count(); i++) {
        for (size_t j = 0; j <= i; j++) {
            for (size_t side = 0; side < 2; side++)
                multiply(grams[side], PANEL, {sides[side].panel(i), 1, PANEL}, sides[side].panel(j), PANEL,
                         sides[side].features(), false);
            sum += (i == j ? 1 : 2) * dot(grams[0], grams[1], PANEL * PANEL);
        }
    }
    return std::abs(sum);  // Rounding may take one that all but cancels below 0.
}

/// Copies `count` features from `first` as panels of [tokens, PANEL], and fills the last with zeros.
void by_features(float* out, const Rows& rows, size_t first, size_t count) {
    for (size_t feature = 0; feature < count; feature += PANEL) {
        for (size_t token = 0; token < rows.count; token++, out += PANEL) {
            const float* in = rows.row(token) + first + feature;
            if (count - feature >= PANEL)
                memcpy(out, in, 4 * PANEL);
            else
                std::fill(std::copy_n(in, count - feature, out), out + PANEL, 0.0f);
        }
    }
}

void descend_by_strips(Weights& weights, const Tensor& matrix, const Rows& by_row, const Rows& by_column,
                       float rate) {
    size_t tokens = by_row.count, columns = by_column.width, padded = round_up(columns, PANEL);
    Floats left(STRIP_ROWS * tokens), right(padded * tokens), strip(STRIP_ROWS * padded);
    by_features(right.data(), by_column, 0, columns);
    for (size_t first = 0; first < by_row.width; first += STRIP_ROWS) {
        size_t rows = std::min(STRIP_ROWS, by_row.width - first);
        by_features(left.data(), by_row, first, rows);
        for (size_t row = 0; row < rows; row += PANEL)
            for (size_t column = 0; column < columns; column += PANEL)
                multiply(&strip[row * padded + column], padded, {&left[row * tokens], 1, PANEL},
                         &right[column * tokens], std::min(PANEL, rows - row), tokens, false);
        for (size_t row = 1; row < rows && padded != columns; row++)
            memmove(&strip[row * columns], &strip[row * padded], 4 * columns);
        weights.move(matrix, strip.data(), -rate, first * columns, rows * columns);
    }
}

}  // namespace

void Gradient::add(const Tensor& tensor, Floats values) {
    auto& [known, total] = whole_[tensor.name];
    known = &tensor;
    accumulate(total, std::move(values));
}

void Gradient::add_matrix(const Linear& linear, const Rows& input, const Rows& output_gradient) {
    factored_.push_back({linear.matrix, linear.transposed ? input : output_gradient,
                         linear.transposed ? output_gradient : input});
}

void Gradient::add_bias(const Tensor& bias, const Rows& output_gradient) {
    Floats sums = Floats::zeros(output_gradient.width);
    for (size_t token = 0; token < output_gradient.count; token++)
        layerfold::add(sums.data(), output_gradient.row(token), sums.size());
    add(bias, sums);
}

double Gradient::norm() const {
    double sum = 0;
    for (const Factors& each : factored_) sum += squared_norm(each.by_row, each.by_column);
    for (const auto& [name, each] : whole_)
        sum += dot(each.second.data(), each.second.data(), each.second.size());
    return std::sqrt(sum);
}

void Gradient::descend(Weights& weights, float rate) const {
    for (const Factors& each : factored_)
        descend_by_strips(weights, *each.matrix, each.by_row, each.by_column, rate);
    for (const auto& [name, each] : whole_)
        weights.move(*each.first, each.second.data(), -rate, 0, each.second.size());
}

}  // namespace layerfold
