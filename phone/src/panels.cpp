#include "panels.h"

namespace layerfold {

Panels::Panels(size_t tokens, size_t features)
    : tokens_(tokens),
      features_(features),
      values_(Floats::zeros(count() * round_up(features, TILE_ROWS) * PANEL)) {}

Panels::Panels(const Rows& rows)
    : tokens_(rows.count), features_(rows.width), values_(count() * round_up(features_, TILE_ROWS) * PANEL) {
    if (tokens_ % PANEL) std::fill_n(panel(count() - 1), features_ * PANEL, 0.0f);
    for (size_t i = 0; i < count(); i++)
        transpose(panel(i), PANEL, rows.row(i * PANEL), rows.width, std::min(PANEL, tokens_ - i * PANEL),
                  features_);
}

void Panels::to_rows(float* out, size_t width, size_t features) const {
    for (size_t i = 0; i < count(); i++)
        transpose(out + i * PANEL * width, width, panel(i), PANEL, features,
                  std::min(PANEL, tokens_ - i * PANEL));
}

}  // namespace layerfold
