// Multiplies by a matrix one strip of rows at a time, so that no matrix is ever in memory.
#pragma once
#include "panels.h"
#include "weights.h"

namespace layerfold {

/// A strip of any width then begins a group of packed values.
constexpr size_t STRIP_ROWS = 64;

/// for (Strip strip(weights, matrix); strip.next();)
class Strip {
  public:
    Strip(const Weights&, const Tensor& matrix);
    bool next();

    size_t first() const { return first_; }
    size_t rows() const { return rows_; }
    const float* row(size_t index) const { return &values_[index * columns_]; }
    /// Sums along each row: out[rows, PANEL] = strip in[columns, PANEL].
    void across(float* out, const float* in) const;
    /// Sums down each column: out[columns, PANEL] += turned strip in[rows, PANEL].
    void down(float* out, const float* in) const;

  private:
    const Weights& weights_;
    const Tensor& matrix_;
    size_t columns_, first_ = 0, rows_ = 0;
    Floats values_;
};

/// Writes each of `inputs` times the matrix to its output. The rows of `inputs` are as long as the matrix's,
/// or if not `is_across`, as its columns. The matrix is read once for all.
void multiply_rows(const Weights&, const Tensor& matrix, bool is_across, const std::vector<Rows>& inputs,
                   const std::vector<Rows>& outputs);

}  // namespace layerfold
