add_library(packet_loss MODULE packet_loss.cpp)
