// The world that the protocol really runs in: the app's HTTP, under the library's time limits, and the
// clocks.
#pragma once
#include <random>

#include "layerfold/http.h"
#include "protocol/world.h"

namespace layerfold {

class Host : public World {
  public:
    Host(lf_http http, bool keeps_order, const Cancellation& cancellation)
        : http_(http), keeps_order_(keeps_order), cancellation_(cancellation) {}

    double now_s() const override;
    double unix_s() const override;
    double draw() override { return random_() * 0x1p-32; }
    Urls shuffled(Urls) override;
    void sleep(double wait_s) override;
    void exchange(const Request&, const Reader&) override;
    void check() const { cancellation_.check(), check_deadline(); }

  private:
    lf_http http_;
    bool keeps_order_;
    const Cancellation& cancellation_;
    std::random_device random_;
};

}  // namespace layerfold
