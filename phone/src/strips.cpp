#include "strips.h"

namespace layerfold {

Strip::Strip(const Weights& weights, const Tensor& matrix)
    : weights_(weights),
      matrix_(matrix),
      columns_(matrix.shape[1]),
      values_(std::min(STRIP_ROWS, round_up(matrix.shape[0], TILE_ROWS)) * columns_ + TILE_ROWS) {}

bool Strip::next() {
    first_ += rows_;
    rows_ = std::min(STRIP_ROWS, matrix_.shape[0] - first_);
    if (!rows_) return false;
    weights_.read(matrix_, values_.data(), first_ * columns_, rows_ * columns_);
    // The last tiles read a little further.
    std::fill(&values_[rows_ * columns_], values_.data() + round_up(rows_, TILE_ROWS) * columns_ + TILE_ROWS,
              0.0f);
    return true;
}

void Strip::across(float* out, const float* in) const {
    multiply(out, PANEL, {values_.data(), columns_, 1}, in, rows_, columns_, false);
}

void Strip::down(float* out, const float* in) const {
    multiply(out, PANEL, {values_.data(), 1, columns_}, in, columns_, rows_, true);
}

void multiply_rows(const Weights& weights, const Tensor& matrix, bool is_across,
                   const std::vector<Rows>& inputs, const std::vector<Rows>& outputs) {
    std::vector<Panels> ins(inputs.begin(), inputs.end()), outs;
    for (const Rows& each : outputs) outs.emplace_back(each.count, is_across ? STRIP_ROWS : each.width);
    for (Strip strip(weights, matrix); strip.next();) {
        for (size_t n = 0; n < ins.size(); n++) {
            for (size_t i = 0; i < ins[n].count(); i++) {
                if (is_across)
                    strip.across(outs[n].panel(i), ins[n].panel(i));
                else
                    strip.down(outs[n].panel(i), ins[n].panel(i, strip.first()));
            }
            if (is_across) outs[n].to_rows(outputs[n].row(0) + strip.first(), outputs[n].width, strip.rows());
        }
    }
    for (size_t n = 0; n < outs.size() && !is_across; n++)
        outs[n].to_rows(outputs[n].row(0), outputs[n].width, outputs[n].width);
}

}  // namespace layerfold
